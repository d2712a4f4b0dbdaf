package quillstone.store.state;

/**
 * A write buffer threw on one of some changes. None of them was kept, and that buffer has been
 * replaced, so they can be given again.
 */
final class IndexingFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient PreparedChange change;

  IndexingFailure(PreparedChange change, Throwable cause) {
    super("a document could not be indexed", cause);
    this.change = change;
  }

  PreparedChange change() {
    return change;
  }
}
