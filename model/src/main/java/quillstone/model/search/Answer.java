package quillstone.model.search;

/** A coordinator's answer to a search. */
public sealed interface Answer {
  /** Exactly the best hits of the covered shards. */
  record Found(Finding.Ranked ranked, Coverage coverage) implements Answer {}

  /** The cluster is past its capacity. */
  record Overloaded(String detail) implements Answer {}

  /** The search is past a limit of work, and would be again. */
  record Rejected(String reason) implements Answer {}
}
