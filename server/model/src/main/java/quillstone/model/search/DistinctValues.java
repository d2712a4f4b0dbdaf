package quillstone.model.search;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import quillstone.model.wire.Tag;

/**
 * Tells how many different values there are: exactly while they are few, and past that by
 * HyperLogLog, with a standard error of 0.8%. Either way the answer depends only on the set of
 * values. Nobody changes the arrays, one of which is empty.
 *
 * @param hashes of all the values, in any order, if there are at most {@code exactUpTo}
 */
@Tag(3)
public record DistinctValues(int exactUpTo, long[] hashes, byte[] registers)
    implements BucketDetail {
  private static final int INDEX_BITS = 14;
  private static final int REGISTERS = 1 << INDEX_BITS;

  public static long numberOf(BytesRef keyword) {
    return StringHelper.murmurhash3_x64_128(keyword)[0];
  }

  /** Takes values in any order, and any number of times. */
  public static final class Builder {
    private final int exactUpTo;
    private LongHashSet hashes = new LongHashSet();
    private byte[] registers = new byte[0];

    public Builder(int exactUpTo) {
      this.exactUpTo = exactUpTo;
    }

    /** Adds a date, a number, or the {@linkplain #numberOf number of a keyword}. */
    public void add(long number) {
      addHash(BitMixer.mix64(number));
    }

    /** Prepares for so many values that all differ from one another. */
    public void expect(int values) {
      if (values > exactUpTo) {
        turnToRegisters();
      } else if (registers.length == 0) {
        hashes.ensureCapacity(values);
      }
    }

    public long heapBytes() {
      return (long) Long.BYTES * hashes.keys.length + registers.length;
    }

    public DistinctValues build() {
      return new DistinctValues(exactUpTo, hashes.toArray(), registers);
    }

    private void addHash(long hash) {
      if (registers.length > 0) {
        int index = (int) (hash >>> -INDEX_BITS);
        int rank = 1 + Long.numberOfLeadingZeros(hash << INDEX_BITS | REGISTERS >> 1);
        registers[index] = (byte) Math.max(registers[index], rank);
      } else if (hashes.add(hash) && hashes.size() > exactUpTo) {
        turnToRegisters();
      }
    }

    private void addAll(DistinctValues values) {
      expect(values.registers.length > 0 ? Integer.MAX_VALUE : values.hashes.length);
      for (long hash : values.hashes) {
        addHash(hash);
      }
      for (int i = 0; i < values.registers.length; i++) {
        registers[i] = (byte) Math.max(registers[i], values.registers[i]);
      }
    }

    private void turnToRegisters() {
      if (registers.length == 0) {
        registers = new byte[REGISTERS];
        for (long hash : hashes.toArray()) {
          addHash(hash);
        }
        hashes = new LongHashSet();
      }
    }
  }

  /** The estimate is Ertl's, which needs no table of corrections. */
  public long count() {
    if (registers.length == 0) {
      return hashes.length;
    }
    int[] byRank = new int[Long.SIZE];
    for (byte rank : registers) {
      byRank[rank]++;
    }
    double empty = (double) byRank[0] / REGISTERS;
    double sum = empty;
    for (int rank = 1; rank < byRank.length; rank++) {
      empty *= empty;
      sum += Math.scalb(empty, rank - 1) + Math.scalb((double) byRank[rank] / REGISTERS, -rank);
    }
    return Math.max(exactUpTo + 1L, Math.round(REGISTERS / (2 * StrictMath.log(2) * sum)));
  }

  @Override
  public BucketDetail plus(BucketDetail other) {
    var both = new Builder(exactUpTo);
    both.addAll(this);
    both.addAll((DistinctValues) other);
    return both.build();
  }

  @Override
  public long heapBytes() {
    return Inner.FRAME_BYTES + (long) Long.BYTES * hashes.length + registers.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DistinctValues that
        && Arrays.equals(registers, that.registers)
        && Arrays.equals(sortedHashes(), that.sortedHashes());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(count());
  }

  @Override
  public String toString() {
    return count() + " different";
  }

  private long[] sortedHashes() {
    return Arrays.stream(hashes).sorted().toArray();
  }
}
