package quillstone.search.table;

/** One field of a table's documents. */
public abstract sealed class TableField permits WordField, NumberField {
  final IntMemory memory;

  /** The address of a byte for each document. */
  public final int bytes;

  TableField(IntMemory memory, int capacity) {
    this.memory = memory;
    bytes = memory.allocate(1 + capacity / Integer.BYTES);
  }
}
