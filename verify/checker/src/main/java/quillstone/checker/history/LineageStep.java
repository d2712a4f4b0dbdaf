package quillstone.checker.history;

/**
 * One request about a few indices that nothing else touches, and its answer. Times are counts of
 * the events of those indices alone.
 *
 * @param document the id, or 0 for a change of indices
 * @param status a complete search that finds nothing has 404, and a change that is not acknowledged
 *     or a partial search that finds nothing has 500
 */
public record LineageStep(
    Kind kind, Name name, int document, long sentAt, long answeredAt, int status) {
  /** What a step asks. */
  public enum Kind {
    CREATE_INDEX,
    DELETE_INDEX,
    CHANGE_ALIAS,
    /** Of the first index and the second, so that the alias may move. */
    JOIN,
    PUT,
    TAKEDOWN,
    GET,
    SEARCH
  }

  /** What a step names. */
  public enum Name {
    FIRST,
    SECOND,
    /** An index with the same ids, and of no other's lineage. */
    STRANGER,
    /** An alias that the first index is created with, and that moves to the second. */
    MOVING,
    /** An alias that comes to stand for both the second index and the stranger. */
    SPANNING
  }

  public boolean succeeded() {
    return status == 200 || status == 201;
  }

  public boolean mayHaveTakenEffect() {
    return succeeded() || status == 500 || status == Event.NO_REPLY;
  }
}
