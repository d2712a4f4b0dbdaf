package quillstone.index.segment;

import static quillstone.index.segment.ListPostings.impactOf;

import java.util.Arrays;

/** Cuts a list's {@linkplain Postings#best tiers}, one from another. Owned by one thread. */
public final class Tiers {
  /** A shorter list is read sooner than a tier is found. */
  public static final int MIN_POSTINGS = 512;

  /** A tier has at most one in so many of the postings before it. */
  private static final int RATIO = 14;

  private final int[] countsByImpact = new int[ImpactScale.MAX + 1];
  private int minImpact;

  /** Moves the next tier of so many entries to the front, and returns its size, or 0 if none. */
  public int keepBest(int[] entries, int size) {
    if (size < MIN_POSTINGS) {
      return 0;
    }
    Arrays.fill(countsByImpact, 0);
    for (int i = 0; i < size; i++) {
      countsByImpact[impactOf(entries[i])]++;
    }
    minImpact = ImpactScale.MAX + 1;
    for (int room = size / RATIO; countsByImpact[minImpact - 1] <= room; ) {
      room -= countsByImpact[--minImpact];
    }
    int kept = 0;
    for (int i = 0; i < size; i++) {
      entries[kept] = entries[i];
      kept += (minImpact - 1 - impactOf(entries[i])) >>> 31;
    }
    return kept;
  }

  /** The last tier has all postings with this impact or more. */
  public int minImpact() {
    return minImpact;
  }
}
