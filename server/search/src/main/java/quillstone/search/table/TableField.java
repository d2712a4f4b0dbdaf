package quillstone.search.table;

/** One field of a table's documents, with a row for each. */
public abstract sealed class TableField permits WordField, NumberField {
  final IntMemory memory;

  /** Each row follows an int with its length. Address 0 is an empty one. */
  private final int rows;

  /** A byte for each document. */
  final int bytes;

  TableField(IntMemory memory, int capacity) {
    this.memory = memory;
    rows = memory.allocate(capacity);
    bytes = memory.allocate(1 + capacity / Integer.BYTES);
  }

  /** The address of the document's row. */
  public final int row(int doc) {
    return memory.get(rows + doc) + 1;
  }

  /** In ints. */
  public final int lengthOf(int row) {
    return memory.get(row - 1);
  }

  final void storeRow(int doc, int[] entries, int count) {
    if (count > 0) {
      int start = memory.allocate(count + 1L);
      memory.set(start, count);
      memory.write(start + 1, entries, count);
      memory.set(rows + doc, start);
    }
  }
}
