package quillstone.model.search;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.queries.intervals.Intervals;
import org.apache.lucene.queries.intervals.IntervalsSource;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.QueryVisitor;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;

/** Builds Lucene's intervals from a rule as OpenSearch does, around leaves of the caller's. */
public final class LuceneIntervals {
  /** Lucene multiplies alternatives out, and doubles what must not overlap. */
  private static final int MAX_LEAVES = 4096;

  private final Function<Query, IntervalsSource> words;

  public LuceneIntervals(Function<Query, IntervalsSource> words) {
    this.words = words;
  }

  /**
   * Throws {@link IndexSearcher.TooManyClauses} or {@link IllegalArgumentException} if it comes to
   * too much.
   */
  public IntervalsSource of(ProximityRule rule) {
    return checked(
        switch (rule) {
          case Word word -> words.apply(word.terms());
          case Near near -> near(near);
          case AnyOf any -> Intervals.or(allOf(any.parts()));
          case Widened wide -> Intervals.extend(of(wide.rule()), wide.before(), wide.after());
          case Filtered both -> filtered(of(both.rule()), both.relation(), of(both.other()));
          case Chain _ -> throw new IllegalArgumentException("Lucene has no chains");
          case First _ -> throw new IllegalArgumentException("only spans have a first part");
        });
  }

  /** How many iterators over words it needs. */
  public static int countLeaves(IntervalsSource source) {
    var counter = new LeafCounter();
    source.visit("", counter);
    return counter.leaves;
  }

  private static IntervalsSource checked(IntervalsSource source) {
    var _ = countLeaves(source);
    return source;
  }

  private IntervalsSource[] allOf(List<ProximityRule> rules) {
    return rules.stream().map(this::of).toArray(IntervalsSource[]::new);
  }

  private IntervalsSource near(Near near) {
    IntervalsSource[] parts = allOf(near.parts());
    int gaps = near.maxGaps();
    return switch (near.order()) {
      case ORDERED -> gaps == 0 ? Intervals.phrase(parts) : limited(Intervals.ordered(parts), gaps);
      case UNORDERED -> limited(Intervals.unordered(parts), gaps);
      case UNORDERED_NO_OVERLAP ->
          Stream.of(parts)
              .reduce(
                  (some, next) -> checked(limited(Intervals.unorderedNoOverlaps(some, next), gaps)))
              .orElseThrow();
      case SLOPPY -> throw new IllegalArgumentException("Lucene has no phrases with choices");
    };
  }

  private static IntervalsSource limited(IntervalsSource source, int gaps) {
    return gaps == ProximityRule.ANY_GAPS ? source : Intervals.maxgaps(gaps, source);
  }

  private static IntervalsSource filtered(
      IntervalsSource source, Relation relation, IntervalsSource other) {
    return switch (relation) {
      case CONTAINING -> Intervals.containing(source, other);
      case CONTAINED_BY -> Intervals.containedBy(source, other);
      case NOT_OVERLAPPING -> Intervals.nonOverlapping(source, other);
      case NOT_CONTAINING -> Intervals.notContaining(source, other);
      case NOT_CONTAINED_BY -> Intervals.notContainedBy(source, other);
      case OVERLAPPING -> Intervals.overlapping(source, other);
      case BEFORE -> Intervals.before(source, other);
      case AFTER -> Intervals.after(source, other);
    };
  }

  private static final class LeafCounter extends QueryVisitor {
    int leaves;

    @Override
    public void consumeTerms(
        org.apache.lucene.search.Query query, org.apache.lucene.index.Term... terms) {
      visitLeaf(query);
    }

    @Override
    public void visitLeaf(org.apache.lucene.search.Query query) {
      if (++leaves > MAX_LEAVES) {
        throw new IndexSearcher.TooManyClauses();
      }
    }

    @Override
    public QueryVisitor getSubVisitor(
        BooleanClause.Occur occur, org.apache.lucene.search.Query parent) {
      return this;
    }
  }
}
