package quillstone.model.runtime;

/**
 * The budget of a node's heap: the most that each part may hold, in 128ths. A node with every role
 * and every part full has a sixteenth left, for what is always there and for new objects.
 */
public enum HeapShare {
  /**
   * Writes, from the socket until they are answered. The HTTP server and the coordinator both count
   * these same bytes.
   */
  WRITE_REQUESTS(20),
  /** Documents that a coordinator is reading by id. */
  READ_REQUESTS(8),
  /** Documents that a coordinator is merging updates into, or will show in their answers. */
  UPDATES(2),
  /** Large responses that clients have yet to read. */
  RESPONSES(8),
  /** Findings that wait for the rest of their {@code _msearch}. */
  WAITING_FINDINGS(1),
  /** Large findings that a coordinator is merging. */
  MERGED_FINDINGS(3),
  /** Large findings that a data node has yet to send. */
  UNSENT_FINDINGS(2),
  /** Text, hits and buckets of the running searches of the index. */
  SEARCHES(5),
  /** The cache of each document's bucket. */
  BUCKET_TABLES(2),
  /** The remembered rankings of repeated queries. */
  RANKINGS(1),

  CONTROL_LINKS(1),
  SEARCH_LINKS(3),
  BULK_LINKS(5),

  /** Puts that wait for the log and the index, and as much again for removals. */
  INTAKE(8),
  /** The log's ids and versions, which peers follow. */
  HISTORY(4),
  /** Write buffers, with the flushed ones that searches still read. */
  WRITE_BUFFERS(24),
  MERGES(23);

  private static final int PARTS = 128;

  private final int parts;

  HeapShare(int parts) {
    this.parts = parts;
  }

  public long of(long heapBytes) {
    return heapBytes / PARTS * parts;
  }

  /** The share of this process's heap. */
  public long bytes() {
    return of(Runtime.getRuntime().maxMemory());
  }
}
