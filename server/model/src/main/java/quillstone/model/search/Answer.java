package quillstone.model.search;

/** A coordinator's answer to a search. */
public sealed interface Answer {
  /**
   * Exactly the best hits of the covered shards.
   *
   * @param statistics those that the hits were scored on
   * @param cutTerms see {@link DraftResolver#cutTerms}
   */
  record Found(Finding.Ranked ranked, Coverage coverage, Statistics statistics, long cutTerms)
      implements Answer {
    public Found with(Coverage other) {
      return new Found(ranked, other, statistics, cutTerms);
    }

    /** An answer whose scores rest on no statistics. */
    public Found(Finding.Ranked ranked, Coverage coverage) {
      this(ranked, coverage, Statistics.NONE, 0);
    }
  }

  /** The cluster is past its capacity. */
  record Overloaded(String detail) implements Answer {}

  /** The search is past a limit of work, and would be again. */
  record Rejected(String reason) implements Answer {
    /** The one that a later mapping mends. */
    public static final Rejected OUTDATED = new Rejected(Finding.Rejected.OUTDATED.reason());
  }
}
