package quillstone.bench.check;

/** A broken promise, with enough detail to look into it. */
public record Violation(Kind kind, String detail) {
  /** What was wrong. */
  public enum Kind {
    /** A hit whose takedown was acknowledged before the query was sent. */
    TAKEN_DOWN_HIT(true),
    /** A hit whose deletion was. */
    DELETED_HIT(true),
    /** A hit of which a newer version was. */
    SUPERSEDED_HIT(true),
    /** A complete answer without an acknowledged version that belongs in it. */
    NEW_VERSION_NOT_FOUND(true),
    /** A hit with a version that was never sent, or was refused. */
    UNWRITTEN_HIT(false),
    WRONG_TITLE(false),
    WRONG_ORDER(false),
    WRONG_COVERAGE(false),
    /** A total or a facet. */
    WRONG_COUNT(false),
    WRONG_SNIPPET(false),
    /** A 409 or 410 for a write above every version ever sent. */
    WRONG_CONFLICT(false),
    /** A write that a shard took with no majority, or did not take with one. */
    WRONG_QUORUM(false),
    /** Not the top 20 of an exhaustive search, or not its scores. */
    NOT_EXACT(false),
    MALFORMED_ANSWER(false);

    private final boolean staleness;

    Kind(boolean staleness) {
      this.staleness = staleness;
    }

    /** Whether searching an old snapshot explains it. */
    public boolean isStaleness() {
      return staleness;
    }
  }
}
