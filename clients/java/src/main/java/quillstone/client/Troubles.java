package quillstone.client;

/**
 * The share of each coordinator's reads that have lately been refused or slow. One on a starved
 * machine misses ten times as often as its fellows while its median is little longer, so the reads
 * that it owes weigh more. See journal/sick-coordinators.md. Owned by the client's thread.
 */
final class Troubles {
  private static final double FADE_NANOS = 3e9;

  /** So many good reads are assumed, since a few bad ones prove little. */
  private static final double ASSUMED_READS = 20;

  // A share counts for as far as it passes so many times that of all, and this margin.
  private static final double TIMES_ALL = 1.5;
  private static final double MARGIN = 0.02;

  private static final double WEIGHT_PER_SHARE = 100;

  /** It still gets some reads, and so can show that it is well. */
  private static final double MOST_WEIGHT = 8;

  private final Share all = new Share();

  /** One coordinator's. */
  final class Account {
    private final Share own = new Share();

    void note(boolean troubled, long nowNanos) {
      own.note(troubled, nowNanos);
      all.note(troubled, nowNanos);
    }

    /** From 1 up. */
    double weight() {
      double over = own.value() - TIMES_ALL * all.value() - MARGIN;
      return Math.clamp(1 + WEIGHT_PER_SHARE * over, 1, MOST_WEIGHT);
    }
  }

  private static final class Share {
    private double reads;
    private double troubles;
    private long notedNanos;

    void note(boolean troubled, long nowNanos) {
      double kept = Math.clamp(1 - (nowNanos - notedNanos) / FADE_NANOS, 0, 1);
      notedNanos = nowNanos;
      reads = kept * reads + 1;
      troubles = kept * troubles + (troubled ? 1 : 0);
    }

    double value() {
      return troubles / (reads + ASSUMED_READS);
    }
  }
}
