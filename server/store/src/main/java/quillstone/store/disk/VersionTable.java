package quillstone.store.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.BlockUnavailableException;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Lease;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.model.document.Version;
import quillstone.store.SummaryPacker;

/**
 * Versions in order of key, and the offset of every so many. Each is a row with its length in
 * front: shard, id, the document's number unless that is the row's own, version, the place of the
 * body, and the packed summary. Thread-safe.
 *
 * <p>Invariant: no id, version or absence comes from a damaged byte, since a takedown that found
 * its id absent would leave the document live. Each row's checksum covers its number, so a damaged
 * offset cannot lead to another row.
 */
final class VersionTable {
  /** Room for an id of 32 KB and any summary. The length takes two bytes. */
  static final int MAX_ROW_BYTES = 0xFFFF;

  /** Comes before a document's number in a row. No version begins with this byte. */
  static final int DOC_MARK = 0x7F;

  /** A row seldom lies in more lines of the cache. */
  private static final int ROW_LINES = 3;

  /** A document is found by its number at once. A tombstone's offset would outweigh its use. */
  private static final int TOMBSTONE_STRIDE = 16;

  /** The text of a row, whose summary is the rest of it. */
  record InFile(VersionTable table, BodyPlace place, byte[] row, int summaryStart)
      implements StoredVersion.Content {
    @Override
    public byte[] summary() {
      return table.summaries.unpack(row, summaryStart);
    }

    @Override
    public byte[] body() {
      return place.readBody(table.section, table.dictionary);
    }

    @Override
    public int bodyBytes() {
      return place.length();
    }

    Section section() {
      return table.section;
    }

    SourceDictionary dictionary() {
      return table.dictionary;
    }
  }

  /** Is asked for each version of a table in turn. */
  interface Places {
    BodyPlace of(int number, int bodyBytes);
  }

  /** Takes a version, and its number in its table. */
  interface NumberedConsumer {
    void accept(int number, StoredVersion version) throws IOException;
  }

  private final Section section;
  private final SummaryPacker summaries;
  private final SourceDictionary dictionary;
  private final boolean hasDocuments;
  private final long root;
  private final int stride;
  private final int size;
  private final PackedArray offsets;

  /** Null if each document has the row of its own number. */
  private final @Nullable PackedArray rowsByDoc;

  VersionTable(
      Section section,
      SectionInput directory,
      SummaryPacker summaries,
      SourceDictionary dictionary,
      boolean hasDocuments,
      int version) {
    this.dictionary = dictionary;
    this.summaries = summaries;
    this.section = section;
    root = section.root();
    this.hasDocuments = hasDocuments;
    stride = directory.readVInt();
    size = directory.readVInt();
    offsets = PackedArray.read(section, directory);
    offsets.pin(Math.ceilDiv(size, stride));
    if (hasDocuments && size > 0 && version >= SegmentFile.SORTED_VERSION) {
      rowsByDoc = PackedArray.read(section, directory);
      rowsByDoc.pin(size);
    } else {
      rowsByDoc = null;
    }
  }

  /**
   * Writes a table. It needs under a byte of heap for each tombstone.
   *
   * @param docsByRow null for tombstones
   */
  static void write(
      VersionCursor versions,
      @Nullable IntUnaryOperator docsByRow,
      Places places,
      SummaryPacker.Packing summaries,
      SectionOutput out,
      DataOutput directory)
      throws IOException {
    int stride = docsByRow != null ? 1 : TOMBSTONE_STRIDE;
    var offsets = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
    byte[] bytes = new byte[MAX_ROW_BYTES];
    int size = 0;
    for (StoredVersion version; (version = versions.next()) != null; size++) {
      if (size % stride == 0) {
        offsets.add(out.position());
      }
      var row = new ByteArrayDataOutput(bytes);
      encodeHead(version, size, docsByRow == null ? size : docsByRow.applyAsInt(size), row);
      places.of(size, version.content().bodyBytes()).write(row);
      summaries.pack(version.summary(), row);
      int length = row.getPosition();
      out.writeShort((short) length);
      CheckedBytes.write(out, bytes, length, size);
    }
    directory.writeVInt(stride);
    directory.writeVInt(size);
    PackedLongValues built = offsets.build();
    PackedArray.write((int) built.size(), built::get, out, directory);
    if (docsByRow != null && size > 0) {
      int[] rows = new int[size];
      for (int row = 0; row < size; row++) {
        rows[docsByRow.applyAsInt(row)] = row;
      }
      PackedArray.write(size, doc -> rows[doc], out, directory);
    }
  }

  int size() {
    return size;
  }

  /** Where its first row is. */
  long start() {
    return size == 0 ? 0 : offsets.get(0);
  }

  StoredVersion document(int doc) {
    int number = rowOf(doc);
    return confirmed(decode(offsets.get(number), number), doc);
  }

  /** Each step is taken for all the documents, so that their cache misses overlap. */
  List<StoredVersion> documents(int[] docs) {
    long[] starts = new long[docs.length];
    for (int i = 0; i < docs.length; i++) {
      starts[i] = offsets.get(rowOf(docs[i]));
    }
    var versions = new ArrayList<StoredVersion>(docs.length);
    try (Lease _ = section.lease()) {
      if (section.lacksBlocks()) {
        section.readTogether(starts, starts.length);
      }
      int touched = 0;
      for (long start : starts) {
        for (int line = 0; line < ROW_LINES; line++) {
          touched += section.touchIfReady(Math.min(start + 64L * line, root));
        }
      }
      Prefetcher.keep(touched);
      for (int i = 0; i < docs.length; i++) {
        int number = rowOf(docs[i]);
        versions.add(confirmed(decode(leasedRow(starts[i], number), number), docs[i]));
      }
    }
    return versions;
  }

  VersionCursor cursor(VersionKey from) {
    int low = 0;
    int high = Math.ceilDiv(size, stride);
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      byte[] row = row(offsets.get(middle), middle * stride);
      if (readKey(new ByteArrayDataInput(row)).compareTo(from) <= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return new Rows(low).filter(version -> version.key().compareTo(from) >= 0);
  }

  /** Gives each row of a damaged table that its offsets lead to, and that passes its checksum. */
  void forEachSound(NumberedConsumer action) throws IOException {
    long offset = 0;
    for (int number = 0; number < size; number++) {
      StoredVersion version;
      var _ = section.trim();
      try {
        offset = number % stride == 0 ? offsets.get(number / stride) : after(offset);
        version = decode(offset, number);
      } catch (BlockUnavailableException e) {
        throw e;
      } catch (RuntimeException _) {
        continue;
      }
      action.accept(number, version);
    }
  }

  private int rowOf(int doc) {
    Objects.checkIndex(doc, size);
    return rowsByDoc == null ? doc : Math.min(size - 1, rowsByDoc.getInt(doc));
  }

  private static StoredVersion confirmed(StoredVersion found, int doc) {
    if (found.isDocument() && found.doc() != doc) {
      throw new CorruptSectionException("the document " + doc + " leads to another's row");
    }
    return found;
  }

  private long after(long offset) {
    try (Lease _ = section.lease()) {
      return after(offset, lengthAt(offset));
    }
  }

  private static long after(long offset, int length) {
    return offset + Short.BYTES + length + CheckedBytes.SUM_BYTES;
  }

  private final class Rows implements VersionCursor {
    private int number;
    private long offset;

    Rows(int group) {
      number = group * stride;
      offset = size == 0 ? 0 : offsets.get(group);
    }

    @Override
    public @Nullable StoredVersion next() {
      if (number == size) {
        return null;
      }
      byte[] row = row(offset, number);
      offset = after(offset, row.length);
      return decode(row, number++);
    }
  }

  private static void encodeHead(StoredVersion stored, int number, int doc, DataOutput out)
      throws IOException {
    out.writeVInt(stored.key().shard());
    out.writeVInt(stored.key().id().length);
    out.writeBytes(stored.key().id(), stored.key().id().length);
    if (doc != number) {
      out.writeByte((byte) DOC_MARK);
      out.writeVInt(doc);
    }
    VersionCodec.write(stored.version(), out);
  }

  private StoredVersion decode(long offset, int number) {
    return decode(row(offset, number), number);
  }

  private StoredVersion decode(byte[] row, int number) {
    var in = new ByteArrayDataInput(row);
    VersionKey key = readKey(in);
    int doc = readDoc(in, number);
    Version version = VersionCodec.read(in);
    var content = new InFile(this, BodyPlace.read(in), row, in.getPosition());
    return new StoredVersion(key, version, hasDocuments ? doc : StoredVersion.TOMBSTONE, content);
  }

  private byte[] row(long offset, int number) {
    try (Lease _ = section.lease()) {
      return leasedRow(offset, number);
    }
  }

  private byte[] leasedRow(long offset, int number) {
    int length = lengthAt(offset);
    section.check(offset, after(offset, length));
    return CheckedBytes.read(section, offset + Short.BYTES, length, number);
  }

  private int lengthAt(long offset) {
    if (offset + Short.BYTES <= root) {
      section.check(offset, offset + Short.BYTES);
      int length = section.getChar(offset);
      if (after(offset, length) <= root) {
        return length;
      }
    }
    throw new CorruptSectionException("the row at " + offset + " is outside its table");
  }

  static VersionKey readKey(ByteArrayDataInput in) {
    return new VersionKey(in.readVInt(), readBytes(in));
  }

  /** Reads on from the key of the row with this number. */
  static int readDoc(ByteArrayDataInput in, int number) {
    if (in.readByte() == DOC_MARK) {
      return in.readVInt();
    }
    in.setPosition(in.getPosition() - 1);
    return number;
  }

  private static byte[] readBytes(ByteArrayDataInput in) {
    byte[] bytes = new byte[in.readVInt()];
    in.readBytes(bytes, 0, bytes.length);
    return bytes;
  }
}
