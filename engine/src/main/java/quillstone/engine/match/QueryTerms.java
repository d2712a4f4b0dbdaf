package quillstone.engine.match;

import java.util.ArrayList;
import java.util.List;
import quillstone.engine.io.Prefetcher;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.HashedTerm;
import quillstone.engine.segment.SegmentView;

/**
 * The terms that a query may look up. Each takes two cache misses in each segment, which are a
 * large part of a search that finds nothing. Taken for all at once, the misses overlap.
 */
final class QueryTerms {
  /** What was loaded for more would be gone from the cache before it was used. */
  private static final int MAX_TERMS = 256;

  private record Term(int field, HashedTerm text) {}

  private final List<Term> terms = new ArrayList<>();

  private int count;

  int count() {
    return count;
  }

  void add(int field, HashedTerm text) {
    count++;
    if (field >= 0 && terms.size() < MAX_TERMS) {
      terms.add(new Term(field, text));
    }
  }

  void prefetch(List<SegmentView> views) {
    var prefetcher = new Prefetcher();
    for (int step = 0; step < FieldIndex.PREFETCH_STEPS; step++) {
      for (SegmentView view : views) {
        for (int i = 0; i < terms.size(); i++) {
          Term term = terms.get(i);
          FieldIndex field = view.segment().field(term.field);
          if (field != null) {
            field.prefetch(term.text, step, prefetcher);
          }
        }
      }
      prefetcher.load();
    }
  }
}
