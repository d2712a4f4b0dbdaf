package quillstone.search.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Segment;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Some documents, which all have the same score. */
abstract class DocSetMatcher extends DrivingMatcher {
  /** A set's bits of so many documents are read in the time of one look-up. */
  private static final double DOCS_PER_LOOKUP = 2000;

  private @Nullable Tier listed;

  private DocSetMatcher(float score, long estimate, boolean narrowsExactly) {
    super(score, estimate, narrowsExactly);
  }

  /** Sets for each of so many documents a mark, which is negative unless it is among them. */
  abstract void mark(int[] docs, int count, int[] marks);

  /** About what listing its documents there costs, in the look-ups of a pass. */
  double costOfListing(Scope scope) {
    return (scope.to() - scope.from()) / DOCS_PER_LOOKUP;
  }

  @Override
  final Tier source(int minImpact, Scope scope) {
    if (listed == null) {
      listed = new Tier(ListedMatches.of(this, scope));
    }
    return listed;
  }

  @Override
  final int minImpact(double need) {
    return ImpactScale.MIN;
  }

  @Override
  final int firstImpactAbove(float score) {
    return maxScore > score ? ImpactScale.MIN : ImpactScale.MIN + 1;
  }

  @Override
  final void nominate(DocBatch batch) {
    batch.setScores(maxScore);
  }

  @Override
  final boolean isConstant() {
    return true;
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    mark(batch.docs, batch.size, batch.counts);
    double[] byMark = {maxScore, NO_MATCH};
    for (int i = 0; i < batch.size; i++) {
      batch.scores[i] = byMark[batch.counts[i] >>> 31];
    }
  }

  /** Every document. */
  static final class All extends DocSetMatcher {
    All(int documents, float score) {
      super(score, documents, true);
    }

    @Override
    void narrow(DocWindow window, double need) {}

    @Override
    void mark(int[] docs, int count, int[] marks) {
      Arrays.fill(marks, 0, count, 0);
    }
  }

  /** A set that was found beforehand, over all the documents that are searched. */
  static final class OfSet extends DocSetMatcher {
    private final DocWindow set;

    OfSet(DocWindow set, long estimate, float score) {
      super(score, estimate, true);
      this.set = set;
    }

    @Override
    void narrow(DocWindow window, double need) {
      window.retainAll(window.spareCopyOf(set));
    }

    @Override
    void mark(int[] docs, int count, int[] marks) {
      long[] bits = set.bits();
      for (int i = 0; i < count; i++) {
        marks[i] = (int) (bits[(docs[i] >> 6) - set.firstWord()] >>> docs[i] & 1) - 1;
      }
    }
  }

  /** A list that was found beforehand. Unlike a set, it takes no room for other documents. */
  static final class OfList extends DocSetMatcher {
    private final int[] ascending;

    OfList(int[] ascending, float score) {
      super(score, ascending.length, true);
      this.ascending = ascending;
    }

    @Override
    void narrow(DocWindow window, double need) {
      DocWindow found = window.emptySpare();
      collect(window, need, found);
      window.retainAll(found);
    }

    @Override
    void collect(DocWindow among, double need, DocWindow found) {
      int first = Bisection.first(0, ascending.length, i -> ascending[i] >= found.from());
      for (int i = first; i < ascending.length && ascending[i] < found.to(); i++) {
        found.add(ascending[i]);
      }
    }

    @Override
    void mark(int[] docs, int count, int[] marks) {
      for (int i = 0; i < count; i++) {
        marks[i] = Arrays.binarySearch(ascending, docs[i]);
      }
    }
  }

  /** The documents of some ids. It hashes only those of which it is asked. */
  static final class OfHashedIds extends DocSetMatcher {
    /** Reading and hashing an id is about as much work as reading so many postings. */
    private static final int ID_WORK = 32;

    private final SearchAccount account;
    private final Segment segment;
    private final Query.HashedIds ids;

    OfHashedIds(SearchAccount account, Segment segment, Query.HashedIds ids, float score) {
      super(score, segment.size(), false);
      this.account = account;
      this.segment = segment;
      this.ids = ids;
    }

    @Override
    double costOfListing(Scope scope) {
      return scope.docs;
    }

    @Override
    void narrow(DocWindow window, double need) {}

    @Override
    void mark(int[] docs, int count, int[] marks) {
      account.poll((long) ID_WORK * count);
      for (int i = 0; i < count; i++) {
        marks[i] = ids.has(segment.id(docs[i])) ? 0 : -1;
      }
    }
  }

  /** The documents with a date or number in a range. */
  static final class OfRange extends DocSetMatcher {
    private static final int COMMON_ONE_IN = 16;

    /** Finding its ends, in look-ups. */
    static final int SEARCH_COST = 50;

    /** Each look at the range polls, since a document may have a great many values. */
    private final SearchAccount account;

    private final NumberRange range;
    private final int documents;

    /** The loose ends of a short range would be most of it, so it narrows exactly. */
    OfRange(SearchAccount account, NumberRange range, int documents, float score) {
      super(score, range.estimate(), range.isShort());
      this.account = account;
      this.range = range;
      this.documents = documents;
    }

    @Override
    double costOfListing(Scope scope) {
      return SEARCH_COST + 2 * super.costOfListing(scope);
    }

    /** Each check misses the cache, so it comes after those of all but common words. */
    @Override
    long checkOrder() {
      return estimate + documents / COMMON_ONE_IN;
    }

    @Override
    void narrow(DocWindow window, double need) {
      account.poll();
      if (narrowsExactly) {
        range.retain(window);
      } else {
        range.narrow(window);
      }
    }

    /** Exact, since the loose ends of many short ranges would together cover the segment. */
    @Override
    void collect(DocWindow among, double need, DocWindow found) {
      account.poll();
      range.collect(among, found);
    }

    @Override
    void retainMatches(DocWindow window) {
      account.poll();
      range.retain(window);
    }

    @Override
    void mark(int[] docs, int count, int[] marks) {
      account.poll();
      range.mark(docs, count, marks);
    }
  }
}
