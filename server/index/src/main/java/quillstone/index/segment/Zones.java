package quillstone.index.segment;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;
import static quillstone.index.segment.Vectors.SHORTS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import jdk.incubator.vector.ShortVector;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.SectionInput;

/**
 * A column's least and greatest value in each <em>zone</em>, which is a stretch of documents. A
 * keyword's value is its ordinal here. Immutable.
 */
public final class Zones {
  /** Values are compared by their places among so many of them, which 32 zones can be at once. */
  private static final int MAX_STEPS = 2048;

  private final int[] ends;

  /** Ascending, and evenly drawn from the zones' extremes. */
  private final long[] steps;

  // The places of each zone's extremes. Where no document has a value, they are crossed.
  private final short[] least;
  private final short[] greatest;

  private final boolean descends;

  public Zones(SectionInput in) {
    ends = new int[in.readVInt()];
    long[] extremes = new long[2 * ends.length];
    int balance = 0;
    for (int zone = 0; zone < ends.length; zone++) {
      ends[zone] = in.readVInt();
      extremes[2 * zone] = BitUtil.zigZagDecode(in.readVLong());
      extremes[2 * zone + 1] = BitUtil.zigZagDecode(in.readVLong());
      balance += zone == 0 ? 0 : Long.compare(extremes[2 * zone], extremes[2 * zone - 2]);
    }
    descends = balance < 0;
    long[] sorted = Arrays.stream(extremes).sorted().distinct().toArray();
    steps = new long[Math.min(MAX_STEPS, sorted.length)];
    Arrays.setAll(steps, i -> sorted[(int) ((long) i * sorted.length / steps.length)]);
    least = new short[ends.length + Long.SIZE];
    greatest = new short[least.length];
    for (int zone = 0; zone < ends.length; zone++) {
      least[zone] = placeOf(extremes[2 * zone]);
      greatest[zone] = placeOf(extremes[2 * zone + 1]);
    }
  }

  /**
   * Writes zones of so many documents, and joins neighbours that are alike.
   *
   * @param starts the index of each document's first value, and then their end
   */
  public static void write(int[] starts, IntToLongFunction values, int zoneDocs, DataOutput out)
      throws IOException {
    record Zone(int end, long min, long max) {}
    var zones = new ArrayList<Zone>();
    for (int from = 0; from < starts.length - 1; from += zoneDocs) {
      int end = Math.min(from + zoneDocs, starts.length - 1);
      var own = IntStream.range(starts[from], starts[end]).mapToLong(values).summaryStatistics();
      if (from > 0 && zones.getLast().min == own.getMin() && zones.getLast().max == own.getMax()) {
        zones.removeLast();
      }
      zones.add(new Zone(end, own.getMin(), own.getMax()));
    }
    out.writeVInt(zones.size());
    for (Zone zone : zones) {
      out.writeVInt(zone.end);
      out.writeZLong(zone.min);
      out.writeZLong(zone.max);
    }
  }

  /** Whether values mostly fall from one zone to the next. */
  public boolean descends() {
    return descends;
  }

  /**
   * The parts of some ranges of documents that may have a value from min to max, both included.
   * Ranges ascend, and each is a start and an end.
   */
  public int[] narrow(int[] ranges, long min, long max) {
    short low = placeOf(min);
    short high = placeOf(max);
    int[] kept = new int[2 * Long.SIZE];
    int count = 0;
    for (int i = 0, zone = 0; i < ranges.length; i += 2) {
      int from = ranges[i];
      int to = ranges[i + 1];
      zone = Bisection.gallop(zone, ends.length, each -> ends[each] > from);
      int end = Bisection.gallop(zone, ends.length, each -> ends[each] >= to) + 1;
      for (int first = zone; first < end; first += Long.SIZE) {
        long fitting = fitting(first, low, high) & (-1L >>> -Math.min(Long.SIZE, end - first));
        kept = ArrayUtil.grow(kept, count + Long.SIZE + 2);
        for (long rest = fitting ^ (fitting << 1 | (count & 1)); rest != 0; rest &= rest - 1) {
          int edge = first + Long.numberOfTrailingZeros(rest);
          kept[count++] = edge == zone ? from : Math.min(to, ends[edge - 1]);
        }
      }
      kept[count] = to;
      count += count & 1;
      zone = end - 1;
    }
    return Arrays.copyOf(kept, count);
  }

  /** A bit for each of 64 zones, which is set if it may have a value between two places. */
  private long fitting(int first, short low, short high) {
    long fitting = 0;
    for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
      long below = ShortVector.fromArray(SHORTS, least, first + lane).compare(LE, high).toLong();
      long above = ShortVector.fromArray(SHORTS, greatest, first + lane).compare(GE, low).toLong();
      fitting |= (below & above) << lane;
    }
    return fitting;
  }

  /** It never falls as the value rises. It is odd for a step, and even between two. */
  private short placeOf(long value) {
    int found = Arrays.binarySearch(steps, value);
    return (short) (found >= 0 ? 2 * found + 1 : 2 * ~found);
  }
}
