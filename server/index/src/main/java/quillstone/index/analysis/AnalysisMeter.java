package quillstone.index.analysis;

import java.util.function.LongUnaryOperator;

/**
 * Adds up, while documents are analyzed, the most heap that they can take until they are flushed. A
 * source's length does not tell that: analyzers and copies can multiply it by thousands. Owned by
 * one thread.
 */
public final class AnalysisMeter {
  /** In a string, in a list of tokens, and in a write buffer's terms. */
  private static final int HEAP_PER_BYTE = 4;

  /** As if it were new to the write buffer. */
  private static final int HEAP_PER_TERM = 150;

  /** Likewise. */
  private static final int HEAP_PER_FIELD = 2500;

  /** Ends the analysis of a document that needs more than is granted. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Exhausted() {
      super(null, null, false, false);
    }
  }

  private final LongUnaryOperator grant;
  private long grantedBytes;
  private long bytes;

  /**
   * @param grant is given the sum whenever that passes what has been granted, and returns how much
   *     is granted now. It may wait.
   */
  public AnalysisMeter(LongUnaryOperator grant) {
    this.grant = grant;
  }

  public static AnalysisMeter unlimited() {
    return new AnalysisMeter(_ -> Long.MAX_VALUE);
  }

  public long bytes() {
    return bytes;
  }

  void chargeField() {
    add(HEAP_PER_FIELD);
  }

  /** For so many terms or numbers, and bytes of text. */
  void charge(long terms, long textBytes) {
    add(HEAP_PER_TERM * terms + HEAP_PER_BYTE * textBytes);
  }

  private void add(long more) {
    bytes += more;
    if (bytes > grantedBytes) {
      grantedBytes = grant.applyAsLong(bytes);
      if (bytes > grantedBytes) {
        throw new Exhausted();
      }
    }
  }
}
