package quillstone.checker.history;

/**
 * What one request through an alias did to one document, or showed of it, while the index behind
 * the alias was being replaced. Times are counts of the events of that alias alone.
 *
 * @param document the id, or 0 for a step of the operator
 * @param edition names the put that was sent or shown, and is 0 for no document
 * @param status a read that finds nothing has 404, and any answer that leaves the matter open 500
 * @param note evidence, which nothing judges
 */
public record AliasStep(
    Kind kind, int document, int edition, long sentAt, long answeredAt, int status, String note) {
  /** What a step asks. */
  public enum Kind {
    OPERATE,
    PUT,
    UPSERT,
    DELETE,
    DELETE_BY_QUERY,
    TAKEDOWN,
    TAKEDOWN_BY_QUERY,
    /** Writes a document again as it is, and so may change no answer. */
    UPDATE_BY_QUERY,
    GET,
    SEARCH,
    FILTERED_GET,
    FILTERED_SEARCH,
    EXPORT,
    RECEIPT;

    public boolean takesDown() {
      return this == TAKEDOWN || this == TAKEDOWN_BY_QUERY;
    }

    public boolean puts() {
      return this == PUT || this == UPSERT;
    }

    public boolean writes() {
      return puts() || takesDown() || this == DELETE || this == DELETE_BY_QUERY;
    }

    public boolean isFiltered() {
      return this == FILTERED_GET || this == FILTERED_SEARCH;
    }
  }

  /** Whether the filtered alias hides a document of this edition. */
  public static boolean isEmbargoed(int edition) {
    return edition % 2 == 1;
  }

  public boolean succeeded() {
    return status == 200 || status == 201 || (status == 404 && kind == Kind.DELETE);
  }

  public boolean mayHaveTakenEffect() {
    return succeeded() || status == 500 || status == Event.NO_REPLY;
  }
}
