package quillstone.checker.history;

/** What a history can break. Each comment says what breaks it. */
public enum Promise {
  /** A hit had been replaced when the search began. */
  FRESH_SEARCH,
  /** A document of a covered shard is left out, though it must rank. */
  FINDS_NEW_VERSION,
  /** A GET misses a write that was acknowledged or shown, or two disagree on an order. */
  LINEARIZABLE_GET,
  /** A taken-down id is shown or put. */
  TAKEDOWN_FOR_EVER,
  /** A takedown is missing from a related index. */
  TAKEDOWNS_HOLD_IN_THEIR_LINEAGE,
  /** A takedown acts in an unrelated index. */
  TAKEDOWNS_STAY_IN_THEIR_LINEAGE,
  /** A read through an alias that moves gives an answer that no single index could. */
  SWAPS_LOSE_NOTHING,
  /** A read through a filtered alias gives an answer that no single index could. */
  FILTERED_ALIASES,
  /** A scroll gives an answer that no single index could. */
  EXPORTS,
  /** An acknowledged takedown has no receipt, or the wrong one. */
  RECEIPTS,
  /** A signature is not the cluster's. */
  SIGNED_RECEIPTS,
  /** An erased document's word is in a data folder. Only a local run checks it. */
  ERASURE,
  /** Users' text is in a log. Only a local run checks it. */
  NO_TEXT_IN_LOGS,
  /**
   * A cluster that awaits a restore exports, takes plain writes or is green. Only a local run
   * checks it.
   */
  RESTORE_COMES_FIRST,
  /** One cluster affects another. Only a local run checks it. */
  CLUSTERS_STAY_APART,
  /** A refused write takes effect. */
  REFUSED_NEVER_WRITTEN,
  /** Nothing explains a 409 or 410. */
  REFUSAL_HAS_A_CAUSE,
  /** A write that got 500 overrides a later one. */
  TIMED_OUT_NEVER_OVERRIDES,
  /** A paused node's old write undoes a later one. Only a local run checks it. */
  ABANDONED_NEVER_BEGINS,
  /** A paused node's old command undoes a later one. Only a local run checks it. */
  COMMANDS_APPLY_ONCE,
  /** A lower version wins. */
  EXTERNAL_VERSIONS,
  /** No order of a race's requests explains all its answers. */
  LINEARIZABLE_UPDATES,
  /** A bulk's earlier action wins. */
  BULK_ORDER,
  /** A hit does not match, is repeated or is out of order. */
  EXACT_HITS,
  /** The fields on coverage disagree, or a hit is from a missing shard. */
  HONEST_COVERAGE,
  /** A total or bucket is not of the versions that the search may see. */
  COUNTS_AND_FACETS,
  /** A snippet is not of a version that the search may see. */
  SNIPPETS,
  /** A shard without a majority takes a write. Only a local run checks it. */
  NO_MAJORITY_REFUSES,
  /** A shard without a majority stops the searches of others. Only a local run checks it. */
  OTHERS_ANSWER,
  /**
   * A rollout or a change of controllers costs a write, or a whole answer to a search that has 1.5
   * s. Only a local run checks it.
   */
  PLANNED_WORK,
  /** A healthy node leaves a request unanswered for 30 s. Only a local run checks it. */
  NO_REQUEST_HANGS,
  /** Bad input gets no 400. */
  BAD_INPUT,
  /** Promised service or recovery takes over four minutes. Only a local run checks it. */
  PROGRESS,
  /** An answer is not as the API says. */
  WELL_FORMED
}
