package quillstone.client;

/**
 * How long the coordinators' reads usually take. One on a starved machine misses far more often
 * than its slowness alone would show, so the reads that it owes weigh more. See
 * journal/sick-coordinators.md. Owned by the client's thread.
 */
final class Paces {
  /** A pace follows its reads by steps of this size, so those of one pause move it little. */
  private static final double STEP = 1.005;

  /** A client's median has settled after so many, and a pace then starts from that. */
  private static final int UNTIMED_READS = 100;

  // A pace is slow if it is over the mean by more than a tenth of that and the slack.
  private static final double SLOW_SHARE = 0.1;
  private static final double SLACK_NANOS = 20e6;

  private static final double WEIGHT_PER_SHARE = 16;

  /** It still gets some reads, and so can show that it is well. */
  private static final double MOST_WEIGHT = 8;

  private double sumNanos;
  private int timed;

  /** About the median of one coordinator's last few hundred reads. */
  final class Pace {
    private int untimed = UNTIMED_READS;
    private double nanos;

    void note(long readNanos, double medianOfAllNanos) {
      double beforeNanos = nanos;
      if (untimed == 0) {
        nanos *= readNanos > nanos ? STEP : 1 / STEP;
      } else if (--untimed == 0) {
        nanos = medianOfAllNanos;
        timed++;
      }
      sumNanos += nanos - beforeNanos;
    }

    /** From 1 up. */
    double weight() {
      double meanNanos = sumNanos / Math.max(1, timed);
      double over = (nanos - meanNanos) / (meanNanos + SLACK_NANOS) - SLOW_SHARE;
      return Math.clamp(1 + WEIGHT_PER_SHARE * over, 1, MOST_WEIGHT);
    }
  }
}
