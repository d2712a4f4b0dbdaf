package quillstone.bench.report;

/** What became of one query or write. All but the first are misses. */
public enum Outcome {
  /** Complete and correct, or acknowledged, within 250 ms of the moment it was due. */
  GOOD,
  LATE,
  PARTIAL,
  /** Answered with an error status. */
  REFUSED,
  /** Not answered, or for a write, answered with an unknown outcome. */
  FAILED,
  WRONG
}
