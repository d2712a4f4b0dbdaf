package quillstone.engine.io;

import java.util.Arrays;

/**
 * Gathers ranges of sections, and then brings them into the cache. Java has no instruction for
 * that, but in a very short loop the processor overlaps the misses of a dozen loads. Owned by one
 * thread.
 */
public final class Prefetcher {
  private static final int LINE_BYTES = 64;

  /** It is hardly ever written, so threads do not contend for it. */
  @SuppressWarnings("UnusedVariable")
  private static int kept;

  private Section[] sections = new Section[16];
  private long[] edges = new long[2 * sections.length];
  private int size;

  /** Keeps the compiler from dropping loads whose only purpose is to fill the cache. */
  public static void keep(int sumOfLoads) {
    if (sumOfLoads == Integer.MIN_VALUE) {
      kept = sumOfLoads;
    }
  }

  public void add(Section section, long from, long to) {
    if (size == sections.length) {
      sections = Arrays.copyOf(sections, 4 * size);
      edges = Arrays.copyOf(edges, 8 * size);
    }
    sections[size] = section;
    edges[2 * size] = from;
    edges[2 * size++ + 1] = to;
  }

  /** Adds a part of a range, from one share of its length to another. */
  public void add(Section section, long from, long to, double start, double end) {
    add(section, from + (long) ((to - from) * start), from + 1 + (long) ((to - from) * end));
  }

  /** Loads what has been added since the last call: the ends of all ranges first. */
  public void load() {
    int sum = 0;
    for (int i = 0; i < size; i++) {
      sum += sections[i].getByte(edges[2 * i]) + sections[i].getByte(edges[2 * i + 1] - 1);
    }
    for (int i = 0; i < size; i++) {
      for (long at = edges[2 * i] + LINE_BYTES; at < edges[2 * i + 1]; at += LINE_BYTES) {
        sum += sections[i].getByte(at);
      }
    }
    keep(sum);
    size = 0;
  }
}
