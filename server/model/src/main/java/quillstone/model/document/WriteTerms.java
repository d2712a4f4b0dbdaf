package quillstone.model.document;

/**
 * For how long, and for whom, writes are tried.
 *
 * @param patient whether the time starts again whenever the replicas are seen to be working on
 *     these writes or those ahead of them. So a load slows down where it would have failed, and
 *     still fails in time where a majority is lost.
 */
public record WriteTerms(long timeoutNanos, boolean patient, Requester requester) {
  public static WriteTerms within(long timeoutNanos) {
    return new WriteTerms(timeoutNanos, false, Requester.INSIDE);
  }

  public WriteTerms patiently() {
    return new WriteTerms(timeoutNanos, true, requester);
  }

  public WriteTerms onBehalfOf(Requester other) {
    return new WriteTerms(timeoutNanos, patient, other);
  }

  /** The time for a next step, after so much has been spent. A patient one has it all again. */
  public long nanosLeftAfter(long spentNanos) {
    return patient ? timeoutNanos : timeoutNanos - spentNanos;
  }

  public WriteTerms withTimeout(long nanos) {
    return new WriteTerms(nanos, patient, requester);
  }
}
