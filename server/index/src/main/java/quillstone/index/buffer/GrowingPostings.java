package quillstone.index.buffer;

import java.util.Arrays;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.Positions;

/**
 * One term's postings in the write buffer, as a snapshot sees them.
 *
 * <p>A term's list has two ints for each posting: its entry and its position. A posting with
 * several has instead the complement of an index into the <em>repeats</em>, where its frequency and
 * positions stand.
 */
final class GrowingPostings extends ListPostings {
  static final int STRIDE = 2;

  private static final int MAX_PREFETCHED_POSTINGS = 256;
  private static final int[] NO_REPEATS = new int[0];

  private final int[] page;
  private final int start;
  private final int[] repeats;
  private int lookUpWork;

  GrowingPostings(int[] page, int start, int size, int maxImpact, int[] repeats) {
    super(size, maxImpact);
    this.page = page;
    this.start = start;
    this.repeats = repeats;
  }

  /** The postings of one term's occurrences, each a document above a position, in order. */
  static GrowingPostings of(long[] occurrences, int from, int to, byte[] norms, ImpactScale scale) {
    int count = 1;
    for (int i = from + 1; i < to; i++) {
      count += Long.signum((occurrences[i] ^ occurrences[i - 1]) >>> Integer.SIZE);
    }
    int[] list = new int[slot(count)];
    if (count == to - from) {
      for (int rank = 0; rank < count; rank++) {
        long occurrence = occurrences[from + rank];
        set(list, rank, (int) (occurrence >>> Integer.SIZE), 1, (int) occurrence, norms, scale);
      }
      return whole(list, NO_REPEATS);
    }
    // Every posting goes among the repeats here, which spares a branch on each occurrence.
    int[] repeats = new int[count + to - from];
    int rank = 0;
    for (int i = from; i < to; i++) {
      repeats[i - from + rank + 1] = (int) occurrences[i];
      list[slot(rank)] = i + 1;
      rank += Long.signum((occurrences[i] ^ occurrences[Math.min(i + 1, to - 1)]) >>> Integer.SIZE);
    }
    for (int each = 0, start = from; each < count; each++) {
      int frequency = list[slot(each)] - start;
      int place = start - from + each;
      repeats[place] = frequency;
      set(list, each, (int) (occurrences[start] >>> Integer.SIZE), frequency, ~place, norms, scale);
      start += frequency;
    }
    return whole(list, repeats);
  }

  @Override
  public int lookUpWork() {
    return lookUpWork;
  }

  @Override
  public void prefetch(Prefetcher prefetcher) {
    if (size() <= MAX_PREFETCHED_POSTINGS) {
      int last = start + slot(size() - 1);
      for (int at = start; at < last; at += Prefetcher.LINE_BYTES / Integer.BYTES) {
        prefetcher.add(page, at);
      }
      prefetcher.add(page, last);
    }
  }

  @Override
  protected int entry(int rank) {
    return page[start + slot(rank)];
  }

  @Override
  public Positions positions() {
    return new Positions() {
      private int position;

      @Override
      public int seek(int rank) {
        position = page[start + slot(rank) + 1];
        return position >= 0 ? 1 : repeats[~position];
      }

      @Override
      public void read(int count, int[] into, int at) {
        if (position >= 0) {
          into[at] = position;
        } else {
          System.arraycopy(repeats, ~position + 1, into, at, count);
        }
      }

      @Override
      public int retain(int[] starts, int from, int to, int offset, int target) {
        int end = target;
        for (int i = from; i < to; i++) {
          starts[end] = starts[i];
          end += has(starts[i] + offset) ? 1 : 0;
        }
        return end;
      }

      private boolean has(int wanted) {
        int first = ~position + 1;
        return position >= 0
            ? position == wanted
            : Arrays.binarySearch(repeats, first, first + repeats[first - 1], wanted) >= 0;
      }
    };
  }

  private static void set(
      int[] list, int rank, int doc, int frequency, int position, byte[] norms, ImpactScale scale) {
    int impact = scale.impact(frequency, Byte.toUnsignedInt(norms[doc]));
    list[slot(rank)] = entryOf(doc, impact);
    list[slot(rank) + 1] = position;
  }

  private static GrowingPostings whole(int[] list, int[] repeats) {
    int maxImpact = 0;
    for (int i = 0; i < list.length; i += STRIDE) {
      maxImpact = Math.max(maxImpact, impactOf(list[i]));
    }
    var built = new GrowingPostings(list, 0, list.length / STRIDE, maxImpact, repeats);
    built.lookUpWork = list.length + repeats.length;
    return built;
  }

  private static int slot(int rank) {
    return rank * STRIDE;
  }
}
