package quillstone.postings.rank;

import org.apache.lucene.util.LongHeap;
import quillstone.postings.row.Row;

/** The buffers that one thread reuses from search to search. */
final class Workspace {
  private static final ThreadLocal<Workspace> OWN = ThreadLocal.withInitial(Workspace::new);

  final Wave wave = new Wave(this);
  final Row row = new Row();
  final LongHeap nominees = new LongHeap(1024);

  /** Takes what is loaded only to warm the cache, so that the compiler keeps those loads. */
  int touched;

  private Workspace() {}

  static Workspace get() {
    return OWN.get();
  }
}
