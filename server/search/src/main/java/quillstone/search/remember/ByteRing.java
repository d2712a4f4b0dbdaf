package quillstone.search.remember;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cache of byte strings in one array, where each overwrites the oldest. As objects, thousands of
 * them a second would lengthen every collection. Thread-safe.
 */
final class ByteRing {
  /** Its key and its length. */
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

  /** So there are about five slots for each ranking, and few are lost to a collision. */
  private static final int BYTES_PER_SLOT = 64;

  private static final int LEAST_ENTRIES = 16;

  private final int capacity;

  // Both are empty until the first put.
  private ByteBuffer ring = ByteBuffer.allocate(0);
  private long[] starts = {};

  /** Counts all bytes that were ever written, from 1, so that a start of 0 is too old. */
  private long end = 1;

  /** Where the end was when it was last cleared. */
  private long cleared = end;

  /** It takes about so much heap in all. */
  ByteRing(int bytes) {
    capacity = bytes / (BYTES_PER_SLOT + Long.BYTES) * BYTES_PER_SLOT;
  }

  synchronized byte @Nullable [] get(long key) {
    long start = starts.length == 0 ? 0 : starts[slotOf(key)];
    int at = (int) (start % capacity);
    if (start < cleared || end - start > capacity || ring.getLong(at) != key) {
      return null;
    }
    byte[] value = new byte[ring.getInt(at + Long.BYTES)];
    ring.get(at + HEAD_BYTES, value);
    return value;
  }

  /** Ignores a value that would displace much of the rest. */
  synchronized void put(long key, byte[] value) {
    int bytes = HEAD_BYTES + value.length;
    if (bytes > capacity / LEAST_ENTRIES) {
      return;
    }
    if (starts.length == 0) {
      ring = ByteBuffer.allocate(capacity);
      starts = new long[capacity / BYTES_PER_SLOT];
    }
    long room = capacity - end % capacity;
    end += room < bytes ? room : 0;
    ring.position((int) (end % capacity)).putLong(key).putInt(value.length).put(value);
    starts[slotOf(key)] = end;
    end += bytes;
  }

  /** It overwrites only what is new, since each of a node's collections has it cleared in turn. */
  synchronized void clear() {
    for (cleared = Math.max(cleared, end - capacity); cleared < end; ) {
      int from = (int) (cleared % capacity);
      int bytes = (int) Math.min(capacity - from, end - cleared);
      Arrays.fill(ring.array(), from, from + bytes, (byte) 0);
      cleared += bytes;
    }
  }

  private int slotOf(long key) {
    return Math.floorMod(key, starts.length);
  }
}
