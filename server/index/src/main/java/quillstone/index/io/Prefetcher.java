package quillstone.index.io;

import org.jspecify.annotations.Nullable;

/**
 * Gathers places in sections and arrays, and then brings them into the cache. Java has no
 * instruction for that, but in a very short loop the processor overlaps the misses: one alone takes
 * 250 ns, and each of many 12. Owned by one thread.
 */
public final class Prefetcher {
  public static final int LINE_BYTES = 64;

  // More places at once would gain nothing.
  private static final int MAX_PLACES = 96;
  private static final int MAX_RUNS = 24;

  /** It is hardly ever written, so threads do not contend for it. */
  @SuppressWarnings("UnusedVariable")
  private static int kept;

  /** Offsets in sections, and indexes in arrays. */
  private final long[] places = new long[MAX_PLACES];

  // For each run of places in one section or array, that and its first place.
  private final Object[] sources = new Object[MAX_RUNS];
  private final int[] starts = new int[MAX_RUNS + 1];

  private int size;
  private int runs;

  /** Null until memory is short. */
  private @Nullable ReadBatch absent;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  public static void keep(int sumOfLoads) {
    if (sumOfLoads == Integer.MIN_VALUE) {
      kept = sumOfLoads;
    }
  }

  public void add(Section section, long offset) {
    addPlace(section, offset);
  }

  /** Adds a range that is not empty. */
  public void add(Section section, long from, long to) {
    for (long at = from; at < to - 1; at += LINE_BYTES) {
      addPlace(section, at);
    }
    addPlace(section, to - 1);
  }

  /** Adds a part of a range, from one share of its length to another. */
  public void add(Section section, long from, long to, double start, double end) {
    add(section, from + (long) ((to - from) * start), from + 1 + (long) ((to - from) * end));
  }

  public void add(int[] array, int index) {
    addPlace(array, index);
  }

  public void add(long[] array, int index) {
    addPlace(array, index);
  }

  /** Adds a range that may have to be read from its file. It still needs its check. */
  public void addFromFile(Section section, long from, long to) {
    if (absent == null) {
      absent = new ReadBatch();
    }
    section.addTo(absent, from, to);
  }

  /** Loads what has been added since the last call. */
  public void load() {
    if (absent != null) {
      absent.read();
    }
    starts[runs] = size;
    int sum = 0;
    for (int run = 0; run < runs; run++) {
      Object source = sources[run];
      int at = starts[run];
      int end = starts[run + 1];
      if (source instanceof Section section) {
        for (; at != end; at++) {
          sum += section.getByte(places[at]);
        }
      } else if (source instanceof int[] ints) {
        for (; at != end; at++) {
          sum += ints[(int) places[at]];
        }
      } else {
        for (; at != end; at++) {
          sum += (int) ((long[]) source)[(int) places[at]];
        }
      }
    }
    keep(sum);
    size = 0;
    runs = 0;
  }

  @SuppressWarnings("ReferenceEquality")
  private void addPlace(Object source, long place) {
    if (size == MAX_PLACES || runs == 0 || sources[runs - 1] != source) {
      startRun(source);
    }
    places[size++] = place;
  }

  private void startRun(Object source) {
    if (size == MAX_PLACES || runs == MAX_RUNS) {
      load();
    }
    sources[runs] = source;
    starts[runs++] = size;
  }
}
