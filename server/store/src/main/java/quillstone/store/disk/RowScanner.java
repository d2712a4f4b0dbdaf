package quillstone.store.disk;

import java.io.IOException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Version;

/**
 * Finds the rows of a {@link VersionTable} without its directory and offsets, by trying each byte.
 * A row's checksum covers its number, and its length leads to the next.
 *
 * <p>An id can spell rows, checksums and all. So a run of rows is believed only if it begins the
 * section, or one of them leads to a sound body, whose place no client can know. That also leaves
 * out the listings of takedowns, whose rows have no bodies.
 */
public final class RowScanner {
  /** So many rows in a row may be lost. Each further one makes the search slower. */
  private static final int MAX_GAP_ROWS = 4096;

  /** Its length, a key, a version, an empty place and its checksum. */
  private static final int MIN_ROW_BYTES = 21;

  private static final int MAX_SPAN_BYTES =
      Short.BYTES + VersionTable.MAX_ROW_BYTES + CheckedBytes.SUM_BYTES;

  /** A row that passes its checksum, and where it ends. */
  public record Row(
      int number, VersionKey key, int doc, Version version, BodyPlace place, long end) {}

  private final Section section;
  private final long size;

  /** The section may end anywhere. */
  public RowScanner(Section section) {
    this.section = section;
    size = section.size();
  }

  /** Gives the rows that lie from this offset on, in order. */
  public void forEach(long from, IOConsumer<Row> action) throws IOException {
    int least = 0;
    long lastEnd = from;
    for (long at = from; at + MIN_ROW_BYTES <= size; ) {
      int gap = (int) Math.min(MAX_GAP_ROWS, (at - lastEnd) / MIN_ROW_BYTES);
      Row first = rowAt(at, least, least + gap);
      if (first == null) {
        at++;
        continue;
      }
      Row proof = firstWithBodyOrLast(first);
      if (at > 0 && !proof.place().isSoundIn(section)) {
        at = proof.end();
        continue;
      }
      for (Row row = first; row != null; row = after(row)) {
        least = row.number() + 1;
        at = lastEnd = row.end();
        action.accept(row);
      }
    }
  }

  private Row firstWithBodyOrLast(Row first) {
    Row row = first;
    for (Row next; !row.place().isSoundIn(section) && (next = after(row)) != null; ) {
      row = next;
    }
    return row;
  }

  private @Nullable Row after(Row row) {
    return rowAt(row.end(), row.number() + 1, row.number() + 1);
  }

  private @Nullable Row rowAt(long at, int leastNumber, int mostNumber) {
    if (at + MIN_ROW_BYTES > size) {
      return null;
    }
    var _ = section.trim();
    section.check(at, at + MAX_SPAN_BYTES);
    int length = section.getChar(at);
    long start = at + Short.BYTES;
    long end = start + length + CheckedBytes.SUM_BYTES;
    if (end > size || end - at < MIN_ROW_BYTES || !beginsLikeARow(start, length)) {
      return null;
    }
    byte[] bytes = new byte[length];
    section.getBytes(start, bytes, 0, length);
    int number =
        CheckedBytes.placeAmong(bytes, section.getInt(start + length), leastNumber, mostNumber);
    if (number < 0) {
      return null;
    }
    try {
      var in = new ByteArrayDataInput(bytes);
      return new Row(
          number,
          VersionTable.readKey(in),
          VersionTable.readDoc(in, number),
          VersionCodec.read(in),
          BodyPlace.read(in),
          end);
    } catch (RuntimeException _) {
      // The checksum matched by chance.
      return null;
    }
  }

  /** Spares nearly all bytes a checksum: a shard, an id, and the flags of a version. */
  private boolean beginsLikeARow(long start, int length) {
    // No number of a key takes over three bytes.
    if (!isShortNumber(start)) {
      return false;
    }
    var in = new SectionInput(section, start);
    if (in.readVInt() >= ShardSet.MAX_SHARDS || !isShortNumber(in.position())) {
      return false;
    }
    int idBytes = in.readVInt();
    in.skip(idBytes);
    if (idBytes == 0 || in.position() >= start + length) {
      return false;
    }
    int next = in.readByte();
    return next == VersionTable.DOC_MARK || VersionCodec.mayBeginWith(next);
  }

  private boolean isShortNumber(long at) {
    return (~section.getInt(at) & 0x80_8080) != 0;
  }
}
