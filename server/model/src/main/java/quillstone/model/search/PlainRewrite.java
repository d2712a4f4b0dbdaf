package quillstone.model.search;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What {@link LuceneRewrite} makes of a <i>plain</i> query, in one pass and with no Lucene query
 * built. A plain query repeats no leaf, matches neither everything nor nothing anywhere, and has no
 * boost upon a boost. Of Lucene's rules, only those that flatten clauses can then apply. Every
 * method gives null, or false, for any other query.
 */
final class PlainRewrite {
  /** A longer query nearly always repeats a word. It is also far below Lucene's limit. */
  private static final int MAX_LEAVES = 96;

  private final Set<Query> leaves = new HashSet<>();

  private PlainRewrite() {}

  static @Nullable Query of(Query query) {
    return new PlainRewrite().scored(query);
  }

  private @Nullable Query scored(Query query) {
    return switch (query) {
      case Query.Bool bool -> bool(bool);
      case Query.DisMax disMax -> disMax(disMax);
      case Query.Boost(Query inner, float boost) -> {
        Query plain = boost > 0 && boost != 1 ? scored(inner) : null;
        yield plain == null || plain instanceof Query.Boost ? null : new Query.Boost(plain, boost);
      }
      case Query.ConstantScore(Query inner) -> leaf(inner) == null ? null : query;
      default -> leaf(query);
    };
  }

  /** A filter, or an excluded clause. Lucene strips the scoring from anything more than these. */
  private @Nullable Query unscored(Query query) {
    return switch (query) {
      case Query.ConstantScore(Query inner) -> leaf(inner);
      case Query.DisMax best when best.clauses().size() > 1 && best.tieBreaker() < 1 ->
          disMax(best);
      default -> leaf(query);
    };
  }

  private @Nullable Query leaf(Query query) {
    return switch (query) {
      case Query.Term _,
          Query.Phrase _,
          Query.Range _,
          Query.Wildcard _,
          Query.Terms _,
          Query.TermRange _,
          Query.Ids _,
          Query.Draft _,
          Query.Ranges _,
          Query.Proximity _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.LaterFields _,
          Query.HashedIds _,
          Query.LaterTerms _,
          Query.Exists _ ->
          leaves.size() < MAX_LEAVES && leaves.add(query) ? query : null;
      case Query.Bool _,
          Query.DisMax _,
          Query.Boost _,
          Query.ConstantScore _,
          Query.MatchAll _,
          Query.MatchNone _ ->
          null;
    };
  }

  private @Nullable Query disMax(Query.DisMax query) {
    List<Query> clauses = query.clauses();
    if (clauses.size() < 2 || query.tieBreaker() == 1) {
      return bool(new Query.Bool(List.of(), clauses, List.of(), List.of(), 0));
    }
    var plain = new ArrayList<Query>(clauses.size());
    return addAll(clauses, true, plain) ? new Query.DisMax(plain, query.tieBreaker()) : null;
  }

  private @Nullable Query bool(Query.Bool query) {
    var must = new ArrayList<Query>();
    var should = new ArrayList<Query>();
    var filter = new ArrayList<Query>();
    var mustNot = new ArrayList<Query>();
    boolean plain =
        addAll(query.must(), true, must)
            && addAll(query.should(), true, should)
            && addAll(query.filter(), false, filter)
            && addAll(query.mustNot(), false, mustNot);
    return plain ? flattened(must, should, filter, mustNot, query.minimumShouldMatch()) : null;
  }

  private boolean addAll(List<Query> clauses, boolean scored, List<Query> plain) {
    for (int i = 0; i < clauses.size(); i++) {
      Query clause = scored ? scored(clauses.get(i)) : unscored(clauses.get(i));
      if (clause == null) {
        return false;
      }
      plain.add(clause);
    }
    return true;
  }

  /** Applies the rules in Lucene's order, to clauses that are rewritten already. */
  private static @Nullable Query flattened(
      List<Query> must, List<Query> should, List<Query> filter, List<Query> mustNot, int minimum) {
    if (must.isEmpty() && should.isEmpty()) {
      return null;
    }
    if (must.size() + should.size() + filter.size() + mustNot.size() == 1
        && minimum <= should.size()) {
      return must.isEmpty() ? should.getFirst() : must.getFirst();
    }
    for (int i = should.size() - 1; i >= 0 && minimum <= 1; i--) {
      if (should.get(i) instanceof Query.Bool inner
          && hasOnlyOptional(inner)
          && inner.minimumShouldMatch() <= 1) {
        should.remove(i);
        should.addAll(i, inner.should());
      }
    }
    for (int i = must.size() - 1; i >= 0; i--) {
      if (must.get(i) instanceof Query.Bool inner && inner.should().isEmpty()) {
        must.remove(i);
        must.addAll(i, inner.must());
        filter.addAll(inner.filter());
        mustNot.addAll(inner.mustNot());
      }
    }
    if (should.size() < minimum) {
      return null;
    }
    if (should.size() == minimum && minimum > 0) {
      must.addAll(should);
      return flattened(must, new ArrayList<>(), filter, mustNot, 0);
    }
    if (should.isEmpty()
        && must.size() == 1
        && must.getFirst() instanceof Query.Bool inner
        && hasOnlyOptional(inner)) {
      int least = Math.max(1, inner.minimumShouldMatch());
      return new Query.Bool(List.of(), inner.should(), filter, mustNot, least);
    }
    return new Query.Bool(must, should, filter, mustNot, minimum);
  }

  private static boolean hasOnlyOptional(Query.Bool bool) {
    return bool.must().isEmpty() && bool.filter().isEmpty() && bool.mustNot().isEmpty();
  }
}
