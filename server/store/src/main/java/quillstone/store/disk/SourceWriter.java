package quillstone.store.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import quillstone.index.format.DocOrder;
import quillstone.index.io.SectionOutput;

/**
 * Writes the sources of a segment's documents, each by itself, so that a fetch unpacks no other. A
 * long one is compressed once, and then copied. Short ones are compressed with the segment's {@link
 * SourceDictionary}, and copied too while a merge can keep that. A small segment will soon be
 * merged again, so it has none, and leaves them as they are.
 */
final class SourceWriter {
  /** Of short sources. With less, a written document would be packed in one more merge. */
  private static final int MIN_BYTES_FOR_DICTIONARY = 16 << 20;

  /** So many documents show how long the sources are. */
  private static final int MEASURED_DOCS = 256;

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
    dictionary = chooseDictionary();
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

  private byte[] chooseDictionary() {
    int measured = Math.min(MEASURED_DOCS, order.size());
    List<StoredVersion.Content> shortOnes =
        IntStream.range(0, measured)
            .mapToObj(i -> versionOf((int) ((long) i * order.size() / measured)).content())
            .filter(each -> !BodyPlace.isLong(each.bodyBytes()))
            .toList();
    double shortBytes =
        shortOnes.stream().mapToDouble(StoredVersion.Content::bodyBytes).sum()
            * order.size()
            / measured;
    // A merge must not need more room than its sources took, or a full disk could not be erased.
    boolean werePacked =
        shortOnes.stream()
            .anyMatch(
                each -> each instanceof VersionTable.InFile old && old.place().packedBytes() > 0);
    if (shortOnes.isEmpty()
        || (shortBytes < MIN_BYTES_FOR_DICTIONARY && !werePacked && !IndexFolder.packsTightly())) {
      return new byte[0];
    }
    var sample = DictionarySample.forBytes(shortBytes);
    for (int source = 0; source < sources.size(); source++) {
      if (sources.get(source) instanceof SegmentFile file
          && mayKeepDictionary(file, source, sample)) {
        return file.dictionary().bytes();
      }
    }
    return sample.train(
        IntStream.range(0, order.size())
            .filter(doc -> sample.includes(order.id(doc)))
            .mapToObj(this::versionOf)
            .iterator());
  }

  private boolean mayKeepDictionary(SegmentFile file, int source, DictionarySample fresh) {
    DictionarySample used = file.dictionary().sample();
    return used != null
        && !used.isOutgrownBy(fresh)
        && IntStream.range(0, file.size())
            .filter(doc -> order.newDoc(source, doc) == DocOrder.DROPPED)
            .mapToObj(file::document)
            .noneMatch(
                dropped -> !BodyPlace.isLong(dropped.bodyBytes()) && used.includes(dropped.id()));
  }

  private StoredVersion versionOf(int doc) {
    return sources.get(order.source(doc)).document(order.oldDoc(doc));
  }

  private void writeAll(SectionOutput out) throws IOException {
    List<BodyReader> readers = sources.stream().map(_ -> new BodyReader()).toList();
    boolean[] packedAlike = new boolean[sources.size()];
    for (int source = 0; source < sources.size(); source++) {
      packedAlike[source] =
          sources.get(source) instanceof SegmentFile file
              && Arrays.equals(file.dictionary().bytes(), dictionary);
    }
    try (var packer = new SourceDictionary.Packer(dictionary)) {
      for (int doc = 0; doc < order.size(); doc++) {
        StoredVersion.Content content = versionOf(doc).content();
        BodyReader reader = readers.get(order.source(doc));
        boolean isLong = BodyPlace.isLong(content.bodyBytes());
        byte[] stored;
        if (content instanceof VersionTable.InFile old
            && (isLong || packedAlike[order.source(doc)])
            && old.place().packedBytes() > 0) {
          stored = reader.stored(old);
          packedSizes[doc] = stored.length;
        } else if (isLong) {
          stored = Bodies.pack(content.body());
          packedSizes[doc] = stored.length;
        } else {
          byte[] body = reader.body(content);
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
