package quillstone.store.disk;

import java.io.IOException;
import java.util.List;
import quillstone.index.format.DocOrder;
import quillstone.index.io.SectionOutput;

/**
 * Writes the sources of a segment's documents, each by itself, so that a fetch unpacks no other. A
 * long one is compressed once, and then copied. Short ones are compressed with the segment's {@link
 * SourceDictionary}, which every merge makes anew. A small segment will soon be merged again, so it
 * has none, and leaves them as they are.
 */
final class SourceWriter {
  /** Of short sources. With less, a written document would be packed in one more merge. */
  private static final int MIN_BYTES_FOR_DICTIONARY = 16 << 20;

  private final DocOrder order;
  private final List<VersionSource> sources;
  private final byte[] dictionary;

  // By new document.
  private final long[] offsets;
  private final int[] packedSizes;

  private SourceWriter(DocOrder order, List<VersionSource> sources) {
    this.order = order;
    this.sources = sources;
    offsets = new long[order.size()];
    packedSizes = new int[order.size()];
    dictionary = train();
  }

  /** Writes the sources of the documents that the order takes. */
  static SourceWriter write(DocOrder order, List<VersionSource> sources, SectionOutput out)
      throws IOException {
    var writer = new SourceWriter(order, sources);
    SourceDictionary.writeSpare(writer.dictionary, out);
    writer.writeAll(out);
    return writer;
  }

  /** Empty if the segment has none. */
  byte[] dictionary() {
    return dictionary;
  }

  BodyPlace placeOf(int doc, int length) {
    return new BodyPlace(offsets[doc], packedSizes[doc], length);
  }

  private byte[] train() {
    var sample =
        new DictionarySample(
            order.size(), doc -> contentOf(doc).bodyBytes(), doc -> contentOf(doc).body());
    // A merge must not need more room than its sources took, or a full disk could not be erased.
    boolean werePacked =
        sample
            .measured()
            .mapToObj(this::contentOf)
            .anyMatch(
                each -> each instanceof VersionTable.InFile old && old.place().packedBytes() > 0);
    return sample.shortBytes() >= MIN_BYTES_FOR_DICTIONARY
            || werePacked
            || IndexFolder.packsTightly()
        ? sample.train()
        : new byte[0];
  }

  private StoredVersion.Content contentOf(int doc) {
    return sources.get(order.source(doc)).document(order.oldDoc(doc)).content();
  }

  private void writeAll(SectionOutput out) throws IOException {
    List<BodyReader> readers = sources.stream().map(_ -> new BodyReader()).toList();
    try (var packer = new SourceDictionary.Packer(dictionary)) {
      for (int doc = 0; doc < order.size(); doc++) {
        StoredVersion.Content content = contentOf(doc);
        BodyReader reader = readers.get(order.source(doc));
        byte[] stored;
        if (BodyPlace.isLong(content.bodyBytes())) {
          stored =
              content instanceof VersionTable.InFile old
                  ? reader.stored(old)
                  : Bodies.pack(content.body());
          packedSizes[doc] = stored.length;
        } else {
          byte[] body =
              content instanceof VersionTable.InFile old ? reader.body(old) : content.body();
          byte[] packed = packer.pack(body);
          stored = packed == null ? body : packed;
          packedSizes[doc] = packed == null ? 0 : packed.length;
        }
        offsets[doc] = out.position();
        CheckedBytes.write(out, stored, stored.length, offsets[doc]);
      }
    }
  }
}
