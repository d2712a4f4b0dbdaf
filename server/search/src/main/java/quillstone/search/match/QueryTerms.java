package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Segment;

/**
 * The terms that a query may look up. Each takes two cache misses in each segment, which are a
 * large part of a search that finds nothing. Taken for all at once, the misses overlap.
 */
final class QueryTerms {
  /** What was loaded for more would be gone from the cache before it was used. */
  private static final int MAX_TERMS = 256;

  private static final class FieldTerms {
    final int field;
    final @Nullable FieldTerms next;
    HashedTerm[] terms = new HashedTerm[4];
    int count;

    FieldTerms(int field, @Nullable FieldTerms next) {
      this.field = field;
      this.next = next;
    }
  }

  private @Nullable FieldTerms first;
  private int count;

  int count() {
    return count;
  }

  void add(int field, HashedTerm text) {
    if (field < 0 || ++count > MAX_TERMS) {
      return;
    }
    FieldTerms own = first;
    while (own != null && own.field != field) {
      own = own.next;
    }
    if (own == null) {
      own = new FieldTerms(field, first);
      first = own;
    }
    if (own.count == own.terms.length) {
      own.terms = Arrays.copyOf(own.terms, 4 * own.count);
    }
    own.terms[own.count++] = text;
  }

  void prefetch(List<Scope> scopes, Prefetcher prefetcher) {
    for (int step = 0; step < FieldIndex.PREFETCH_STEPS; step++) {
      for (int i = 0; i < scopes.size(); i++) {
        Segment segment = scopes.get(i).segment();
        for (FieldTerms own = first; own != null; own = own.next) {
          FieldIndex field = segment.field(own.field);
          if (field != null) {
            field.prefetch(own.terms, own.count, step, prefetcher);
          }
        }
      }
      prefetcher.load();
    }
  }
}
