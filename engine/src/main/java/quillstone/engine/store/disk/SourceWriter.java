package quillstone.engine.store.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;
import quillstone.engine.format.DocOrder;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.Segment;

/**
 * Writes the sources of a segment's documents in compressed blocks. They stay in the order of their
 * flush, not that of their ids, so that a merge can copy most blocks as they are.
 *
 * <p>Invariant: a block is copied only if all of it is of documents that are kept, or erased text
 * would outlive its erasure.
 */
final class SourceWriter {
  /** A fetch unpacks a whole block, at 1.5 µs a kilobyte. Twice the size would save 6% of disk. */
  private static final int BLOCK_BYTES = 12 << 10;

  /** A source of this size has a block of its own, and a smaller block is filled up in a merge. */
  private static final int LONG_BYTES = 4 << 10;

  private static final int READ_AHEAD_BYTES = 512 << 10;

  private static final int DOC_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(Segment.MAX_DOCUMENTS);

  private record Fresh(int newDoc, StoredVersion.InHeap content) {}

  private record Member(int newDoc, VersionTable.InFile content) {}

  private final SectionOutput out;

  // By new document.
  private final long[] offsets;
  private final int[] packedSizes;
  private final short[] starts;

  private final byte[] block = new byte[BLOCK_BYTES + LONG_BYTES];
  private final IntArrayList blockDocs = new IntArrayList();
  private int filled;

  private SourceWriter(int documents, SectionOutput out) {
    this.out = out;
    offsets = new long[documents];
    packedSizes = new int[documents];
    starts = new short[documents];
  }

  /** Writes the sources of the documents that the order takes. */
  static SourceWriter write(DocOrder order, List<VersionSource> sources, SectionOutput out)
      throws IOException {
    var writer = new SourceWriter(order.size(), out);
    for (int source = 0; source < sources.size(); source++) {
      writer.addAll(order, source, sources.get(source));
    }
    writer.closeBlock();
    return writer;
  }

  BodyPlace placeOf(int doc, int length) {
    return new BodyPlace(offsets[doc], packedSizes[doc], starts[doc], length);
  }

  private void addAll(DocOrder order, int number, VersionSource source) throws IOException {
    var fresh = new ArrayList<Fresh>();
    var byBlock = new LongArrayList();
    Segment index = source.index();
    for (int doc = 0; index != null && doc < index.size(); doc++) {
      int newDoc = order.newDoc(number, doc);
      if (newDoc != DocOrder.DROPPED) {
        switch (source.document(doc).content()) {
          case StoredVersion.InHeap content -> fresh.add(new Fresh(newDoc, content));
          case VersionTable.InFile old -> byBlock.add(old.place().offset() << DOC_BITS | doc);
        }
      }
    }
    // Documents with the same title or origin are likely to share words too.
    fresh.sort(Comparator.comparing(each -> each.content.summary(), Arrays::compareUnsigned));
    for (Fresh each : fresh) {
      add(each.newDoc, each.content.body(), 0, each.content.bodyBytes());
    }
    addOld(order, number, source, byBlock);
  }

  /** Takes each document's number below the offset of its block. */
  private void addOld(DocOrder order, int number, VersionSource source, LongArrayList byBlock)
      throws IOException {
    long[] keys = byBlock.buffer;
    Arrays.sort(keys, 0, byBlock.size());
    var members = new ArrayList<Member>();
    long readAheadAt = 0;
    for (int i = 0; i < byBlock.size(); i++) {
      int doc = (int) keys[i] & ((1 << DOC_BITS) - 1);
      members.add(
          new Member(
              order.newDoc(number, doc), (VersionTable.InFile) source.document(doc).content()));
      if (i + 1 == byBlock.size() || keys[i + 1] >>> DOC_BITS != keys[i] >>> DOC_BITS) {
        if (keys[i] >>> DOC_BITS >= readAheadAt) {
          members.getFirst().content.readAhead(2 * READ_AHEAD_BYTES);
          readAheadAt = (keys[i] >>> DOC_BITS) + READ_AHEAD_BYTES;
        }
        addOldBlock(members);
        members.clear();
      }
    }
  }

  private void addOldBlock(List<Member> kept) throws IOException {
    byte[] packed = kept.getFirst().content.readBlock();
    int keptBytes = kept.stream().mapToInt(member -> member.content.bodyBytes()).sum();
    if (keptBytes >= LONG_BYTES && keptBytes == Bodies.unpackedBytes(packed)) {
      long offset = append(packed);
      kept.forEach(each -> place(each.newDoc, offset, packed, each.content.place().start()));
      return;
    }
    byte[] unpacked = Bodies.unpack(packed);
    for (Member member : kept) {
      add(member.newDoc, unpacked, member.content.place().start(), member.content.bodyBytes());
    }
  }

  private void add(int doc, byte[] bytes, int from, int length) throws IOException {
    if (length >= LONG_BYTES) {
      byte[] packed = Bodies.pack(bytes, from, length);
      place(doc, append(packed), packed, 0);
      return;
    }
    System.arraycopy(bytes, from, block, filled, length);
    starts[doc] = (short) filled;
    blockDocs.add(doc);
    filled += length;
    if (filled >= BLOCK_BYTES) {
      closeBlock();
    }
  }

  private void closeBlock() throws IOException {
    if (filled > 0) {
      byte[] packed = Bodies.pack(block, 0, filled);
      long offset = append(packed);
      for (int doc : blockDocs.toArray()) {
        place(doc, offset, packed, starts[doc]);
      }
      blockDocs.clear();
      filled = 0;
    }
  }

  private long append(byte[] packed) throws IOException {
    long offset = out.position();
    CheckedBytes.write(out, packed, packed.length, offset);
    return offset;
  }

  private void place(int doc, long offset, byte[] packed, int start) {
    offsets[doc] = offset;
    packedSizes[doc] = packed.length;
    starts[doc] = (short) start;
  }
}
