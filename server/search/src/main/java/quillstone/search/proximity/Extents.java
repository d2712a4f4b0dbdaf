package quillstone.search.proximity;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import quillstone.search.account.SearchAccount;

/** The matches of a rule in one text, by their starts. Each ends before its {@link #end}. */
public final class Extents {
  private static final int INTS = 3;

  private final SearchAccount account;
  private int[] values = new int[0];
  private int count;

  Extents(SearchAccount account) {
    this.account = account;
  }

  static int[] grown(int[] array, int length, SearchAccount account) {
    if (length <= array.length) {
      return array;
    }
    int larger = ArrayUtil.oversize(length, Integer.BYTES);
    account.charge((long) Integer.BYTES * (larger - array.length));
    return Arrays.copyOf(array, larger);
  }

  public int count() {
    return count;
  }

  public int start(int index) {
    return values[INTS * index];
  }

  public int end(int index) {
    return values[INTS * index + 1];
  }

  /** The sum of its matches, each of which counts the less the looser it is. */
  public float frequency() {
    float frequency = 0;
    for (int i = 0; i < count; i++) {
      frequency = (float) (frequency + 1.0 / (1.0 + slack(i)));
    }
    return frequency;
  }

  void clear() {
    count = 0;
  }

  void add(int start, int end, int slack) {
    reserve(1);
    addReserved(start, end, slack, 1);
  }

  void reserve(int more) {
    account.poll(more);
    values = grown(values, INTS * (count + more), account);
  }

  /** Adds it 0 or 1 times. */
  void addReserved(int start, int end, int slack, int times) {
    values[INTS * count] = start;
    values[INTS * count + 1] = end;
    values[INTS * count + 2] = slack;
    count += times;
  }

  void add(Extents other, int index) {
    add(other.start(index), other.end(index), other.slack(index));
  }

  /** Orders matches by start, and then by end. */
  long sortKey(int index) {
    return ((long) start(index) << Integer.SIZE) | Integer.toUnsignedLong(end(index));
  }

  private int slack(int index) {
    return values[INTS * index + 2];
  }
}
