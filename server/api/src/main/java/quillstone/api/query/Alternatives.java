package quillstone.api.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@code x a OR b} mean {@code x (a OR b)} where every word is required. Lucene's classic
 * grammar reads it as {@code +x a b}, in which the alternatives only add to the score.
 */
final class Alternatives {
  private final Set<BooleanClause> afterOr = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The lists whose last run of alternatives has only words that were left out. */
  private final Set<List<BooleanClause>> emptyRuns =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** Adds to the clauses of one pair of parentheses. A null is a word that is left out. */
  void add(List<BooleanClause> clauses, boolean or, boolean negated, @Nullable Query query) {
    if (query == null) {
      if (!or) {
        emptyRuns.add(clauses);
      }
      return;
    }
    var clause = new BooleanClause(query, negated ? Occur.MUST_NOT : Occur.MUST);
    if (!emptyRuns.remove(clauses) && or) {
      afterOr.add(clause);
    }
    clauses.add(clause);
  }

  /** The clauses, with one in place of each run of alternatives. */
  List<BooleanClause> grouped(List<BooleanClause> clauses) {
    var grouped = new ArrayList<BooleanClause>();
    for (int from = 0, to = 1; from < clauses.size(); from = to++) {
      while (to < clauses.size() && afterOr.contains(clauses.get(to))) {
        to++;
      }
      grouped.add(to - from == 1 ? clauses.get(from) : anyOf(clauses.subList(from, to)));
    }
    return grouped;
  }

  private static BooleanClause anyOf(List<BooleanClause> run) {
    var any = new BooleanQuery.Builder();
    for (BooleanClause clause : run) {
      any.add(clause.isProhibited() ? allOf(List.of(clause)) : clause.query(), Occur.SHOULD);
    }
    return new BooleanClause(any.build(), Occur.MUST);
  }

  /** To Lucene, excluded clauses alone match nothing. To OpenSearch, they match all the rest. */
  static Query allOf(List<BooleanClause> clauses) {
    var all = new BooleanQuery.Builder().add(clauses);
    if (clauses.stream().allMatch(BooleanClause::isProhibited)) {
      all.add(MatchAllDocsQuery.INSTANCE, Occur.FILTER);
    }
    return all.build();
  }
}
