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

  /** A row that passes its checksum, and where it lies. */
  public record Row(
      int number,
      VersionKey key,
      int doc,
      Version version,
      BodyPlace place,
      long start,
      long end) {}

  private final Section section;
  private final long size;

  /** A row that begins in this range is in memory. */
  private long readyFrom;

  private long readyTo;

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
        // The last of the run may have passed by chance, and true rows may lie within it.
        at = proof.start() + 1;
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
    return beginsLikeARow(at) ? checkedRowAt(at, leastNumber, mostNumber) : null;
  }

  private @Nullable Row checkedRowAt(long at, int leastNumber, int mostNumber) {
    int length = section.getChar(at);
    long start = at + Short.BYTES;
    byte[] bytes = new byte[length];
    section.getBytes(start, bytes, 0, length);
    int number =
        CheckedBytes.placeAmong(bytes, section.getInt(start + length), leastNumber, mostNumber);
    if (number < 0) {
      return null;
    }
    try {
      var in = new ByteArrayDataInput(bytes);
      var row =
          new Row(
              number,
              VersionTable.readKey(in),
              VersionTable.readDoc(in, number),
              VersionCodec.read(in),
              BodyPlace.read(in),
              at,
              start + length + CheckedBytes.SUM_BYTES);
      return row.place().liesBefore(at) ? row : null;
    } catch (RuntimeException _) {
      // The checksum matched by chance.
      return null;
    }
  }

  /**
   * Whether a length, a shard, an id and the flags of a version are there. That spares all but
   * about one random byte in 3,000 a checksum of up to 64 KB.
   */
  private boolean beginsLikeARow(long at) {
    if (at + MIN_ROW_BYTES > size) {
      return false;
    }
    makeReady(at);
    long start = at + Short.BYTES;
    long end = start + section.getChar(at);
    // No number of a key takes over three bytes.
    if (end + CheckedBytes.SUM_BYTES > size
        || end + CheckedBytes.SUM_BYTES - at < MIN_ROW_BYTES
        || !isShortNumber(start)) {
      return false;
    }
    var in = new SectionInput(section, start);
    if (in.readVInt() >= ShardSet.MAX_SHARDS || !isShortNumber(in.position())) {
      return false;
    }
    int idBytes = in.readVInt();
    long idEnd = in.position() + idBytes;
    if (idBytes == 0 || idEnd >= end) {
      return false;
    }
    int next = section.getByte(idEnd);
    return (next == VersionTable.DOC_MARK || VersionCodec.mayBeginWith(next))
        && isLikeUtf8(in.position(), idEnd);
  }

  private void makeReady(long at) {
    if (at < readyFrom || at >= readyTo) {
      var _ = section.trim();
      readyFrom = at;
      readyTo = at + Section.BLOCK_BYTES;
      section.check(at, readyTo + MAX_SPAN_BYTES);
    }
  }

  /** Whether each character has as many bytes as its first one says. */
  private boolean isLikeUtf8(long from, long to) {
    int owed = 0;
    for (long at = from; at < to; at++) {
      int leadingOnes = Integer.numberOfLeadingZeros(~(section.getByte(at) << 24));
      if ((leadingOnes == 1) != (owed > 0)) {
        return false;
      }
      owed = owed > 0 ? owed - 1 : Math.max(0, leadingOnes - 1);
    }
    return owed == 0;
  }

  private boolean isShortNumber(long at) {
    return (~section.getInt(at) & 0x80_8080) != 0;
  }
}
