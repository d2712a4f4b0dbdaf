package quillstone.store.upkeep;

/**
 * How much of a hurry one pass of erasure is in.
 *
 * @param spareNanos how long it may yield to searches
 * @param workNanos more than one thread needs for it
 */
record ErasureHaste(long startNanos, long spareNanos, long workNanos) {
  /** See {@link Pace#run}. */
  double urgency() {
    return (double) (System.nanoTime() - startNanos + 1) / spareNanos;
  }

  /** Whether it would end within its spare time even if it began only now. */
  boolean canWait() {
    return System.nanoTime() - startNanos + workNanos < spareNanos;
  }
}
