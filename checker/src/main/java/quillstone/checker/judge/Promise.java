package quillstone.checker.judge;

/** What a history can break. docs/checker.md gives the wording and source of each. */
public enum Promise {
  FRESH_SEARCH,
  FINDS_NEW_VERSION,
  LINEARIZABLE_GET,
  TAKEDOWN_FOR_EVER,
  REFUSED_NEVER_WRITTEN,
  REFUSAL_HAS_A_CAUSE,
  TIMED_OUT_NEVER_OVERRIDES,
  EXTERNAL_VERSIONS,
  BULK_ORDER,
  EXACT_HITS,
  HONEST_COVERAGE,
  COUNTS_AND_FACETS,
  SNIPPETS,
  NO_MAJORITY_REFUSES,
  OTHERS_ANSWER,
  PROGRESS,
  WELL_FORMED
}
