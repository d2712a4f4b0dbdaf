package quillstone.postings.rank;

import org.apache.lucene.util.LongHeap;
import quillstone.postings.row.Row;
import quillstone.postings.segment.Batch;

/** The buffers that one thread reuses from search to search. */
final class Workspace {
  private static final ThreadLocal<Workspace> OWN = ThreadLocal.withInitial(Workspace::new);

  final Batch batch = new Batch();
  final Row row = new Row();
  final LongHeap nominees = new LongHeap(1024);

  /** One column for each level of a bound, whose groups nest up to twice as deep as the query. */
  final int[][] columns = new int[2 * Survey.MAX_DEPTH + 4][Batch.CAPACITY];

  /** Takes what is loaded only to warm the cache, so that the compiler keeps those loads. */
  int touched;

  private Workspace() {}

  static Workspace get() {
    return OWN.get();
  }
}
