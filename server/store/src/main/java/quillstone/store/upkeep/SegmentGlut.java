package quillstone.store.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells when merges must stop yielding to searches. A node that searches keep full gives its merges
 * a tenth of a core, and the segments that pile up then make each search dearer still. One thread
 * at a time observes, and any may ask.
 */
final class SegmentGlut {
  /** It puts merges on a level with searches. */
  static final double MOST_HASTE = 2.0 / 3;

  /** Beside each copyset's own, while merges keep up. Twice as many get the most haste. */
  private static final int USUAL_SEGMENTS = 6;

  /** With fewer it is a load that makes the segments, and that has to yield as well. */
  private static final int SEARCHES_PER_CHANGE = 2;

  private static final long SAMPLE_NANOS = SECONDS.toNanos(1);

  private long sampledNanos;
  private long sampledSearches;
  private long sampledChanges;
  private volatile boolean mostlySearched;

  SegmentGlut(long nowNanos) {
    sampledNanos = nowNanos;
  }

  /** Takes the store's totals so far. */
  void observe(long nowNanos, long searches, long changes) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      mostlySearched =
          searches - sampledSearches > SEARCHES_PER_CHANGE * (changes - sampledChanges);
      sampledNanos = nowNanos;
      sampledSearches = searches;
      sampledChanges = changes;
    }
  }

  /** For so many segments of documents that merges could do away with. */
  double haste(int surplus) {
    return mostlySearched
        ? MOST_HASTE * Math.clamp((double) surplus / USUAL_SEGMENTS - 1, 0, 1)
        : 0;
  }
}
