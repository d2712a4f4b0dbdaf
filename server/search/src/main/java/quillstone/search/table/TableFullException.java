package quillstone.search.table;

/** A table, or the memory for making one, has no room for more. */
final class TableFullException extends RuntimeException {
  private static final long serialVersionUID = 1;

  TableFullException() {
    super(null, null, false, false);
  }
}
