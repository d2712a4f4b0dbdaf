package quillstone.index.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import quillstone.index.io.SectionInput;

/**
 * A column's least and greatest value in each <em>zone</em>, which is a stretch of documents. A
 * keyword's value is its ordinal here. Immutable.
 */
public final class Zones {
  private final int[] ends;

  /** For each zone the least and the greatest. Where no document has a value, they are crossed. */
  private final long[] extremes;

  public Zones(SectionInput in) {
    ends = new int[in.readVInt()];
    extremes = new long[2 * ends.length];
    for (int zone = 0; zone < ends.length; zone++) {
      ends[zone] = in.readVInt();
      extremes[2 * zone] = BitUtil.zigZagDecode(in.readVLong());
      extremes[2 * zone + 1] = BitUtil.zigZagDecode(in.readVLong());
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
    int balance = 0;
    for (int i = 2; i < extremes.length; i += 2) {
      balance += Long.compare(extremes[i], extremes[i - 2]);
    }
    return balance < 0;
  }

  /**
   * The parts of some ranges of documents that may have a value from min to max, both included.
   * Ranges ascend, and each is a start and an end.
   */
  public int[] narrow(int[] ranges, long min, long max) {
    int[] kept = new int[8];
    int count = 0;
    for (int i = 0, zone = 0; i < ranges.length; i += 2) {
      for (int from = ranges[i]; from < ranges[i + 1]; from = ends[zone]) {
        while (ends[zone] <= from) {
          zone++;
        }
        if (extremes[2 * zone] <= max && min <= extremes[2 * zone + 1]) {
          if (count == 0 || kept[count - 1] < from) {
            kept = ArrayUtil.grow(kept, count + 2);
            kept[count] = from;
            count += 2;
          }
          kept[count - 1] = Math.min(ends[zone], ranges[i + 1]);
        }
      }
    }
    return Arrays.copyOf(kept, count);
  }
}
