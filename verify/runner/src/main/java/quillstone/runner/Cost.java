package quillstone.runner;

/**
 * What a job took, with all the processes that it started.
 *
 * @param seconds by the clock
 * @param megabytes the most memory that it held at once
 */
record Cost(double seconds, double cpuSeconds, long megabytes) {
  /** The cores that it kept busy, on average. */
  double load() {
    return cpuSeconds / Math.max(1, seconds);
  }
}
