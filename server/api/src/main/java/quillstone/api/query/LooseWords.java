package quillstone.api.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import quillstone.http.Values;
import quillstone.model.search.LuceneRewrite;

/**
 * Finishes a search box, or a query string with {@code words_in_any_field}. Its parser leaves a
 * {@link LooseWord} for each plain word, because what that matches depends on the words around it.
 *
 * <p>Invariant: whether a document matches depends only on the fields that it has, and a group in
 * parentheses matches the same documents whether it is wanted or excluded.
 */
final class LooseWords {
  private final Context context;
  private final boolean all;

  /** The words in a row, for the same fields, that were met last. */
  private final List<LooseWord> row = new ArrayList<>();

  private LooseWords(Context context, boolean all) {
    this.context = context;
    this.all = all;
  }

  static boolean areWanted(Values options) {
    return options.flag("words_in_any_field", false);
  }

  /** The query, with no {@link LooseWord} left in it. */
  static Query resolve(Context context, Values options, Query parsed) {
    boolean all = Context.isAnd(options, "default_operator");
    return resolve(context, all, Queries.minimumOf(options) != null, parsed);
  }

  /** The same where a hit needs every word. */
  static Query resolveRequired(Context context, Query parsed) {
    return resolve(context, /* all= */ true, /* counted= */ false, parsed);
  }

  private static Query resolve(Context context, boolean all, boolean counted, Query parsed) {
    var words = new LooseWords(context, all);
    words.findRows(parsed);
    words.endRow();
    if (context.dropped().isStrict()) {
      checkExcluded(parsed, context.dropped().isInExclusion());
    }
    return resolved(parsed, counted);
  }

  /** Reports what is excluded by words that are not indexed. A stop word among others is idle. */
  private static void checkExcluded(Query query, boolean excluded) {
    switch (query) {
      case LooseWord word when excluded ->
          word.fields().checkHasWords(word.text(), /* quoted= */ false);
      case BoostQuery boosted -> checkExcluded(boosted.getQuery(), excluded);
      case BooleanQuery group -> {
        var together = new LinkedHashMap<Fields, String>();
        for (BooleanClause clause : group) {
          if (excluded && clause.isRequired() && clause.query() instanceof LooseWord word) {
            together.merge(word.fields(), word.text(), (some, more) -> some + " " + more);
          } else {
            checkExcluded(clause.query(), excluded || clause.isProhibited());
          }
        }
        if (group.clauses().stream().noneMatch(LooseWords::isRequiredAndNoWord)) {
          together.forEach((fields, text) -> fields.checkHasWords(text, /* quoted= */ false));
        }
      }
      default -> {}
    }
  }

  private static boolean isRequiredAndNoWord(BooleanClause clause) {
    return clause.isRequired()
        && !(clause.query() instanceof LooseWord)
        && !onlyExcludes(clause.query());
  }

  private void findRows(Query query) {
    switch (query) {
      case LooseWord word -> {
        if (!row.isEmpty() && !row.getLast().fields().equals(word.fields())) {
          endRow();
        }
        row.add(word);
      }
      case BoostQuery boosted -> findRows(boosted.getQuery());
      case BooleanQuery group -> {
        for (int i = 0; i < group.clauses().size(); i++) {
          BooleanClause clause = group.clauses().get(i);
          boolean followsOr = all && i > 0 && !clause.isRequired();
          if (followsOr || clause.isProhibited()) {
            endRow();
          }
          findRows(clause.query());
          if (clause.isProhibited()) {
            endRow();
          }
        }
      }
      default -> endRow();
    }
  }

  private void endRow() {
    JointWords.offer(context, row);
    row.clear();
  }

  /**
   * Builds one part of the query.
   *
   * @param counted whether a hit needs some number of its optional clauses
   */
  private static Query resolved(Query query, boolean counted) {
    return switch (query) {
      case LooseWord word -> LuceneRewrite.embed(word.found());
      case BoostQuery boosted ->
          new BoostQuery(resolved(boosted.getQuery(), counted), boosted.getBoost());
      case BooleanQuery group when hasWords(group) -> {
        List<BooleanClause> clauses = counted ? group.clauses() : flattened(group);
        boolean excludes = clauses.stream().anyMatch(LooseWords::isExclusion);
        var built = new BooleanQuery.Builder();
        for (Occur occur : Occur.values()) {
          List<Query> peers =
              clauses.stream()
                  .filter(clause -> clause.occur() == occur)
                  .map(BooleanClause::query)
                  .toList();
          if (occur == Occur.MUST || (counted && occur == Occur.SHOULD)) {
            addNeeded(peers, occur, excludes && occur == Occur.MUST, built);
          } else {
            peers.forEach(peer -> built.add(resolved(peer, false), occur));
          }
        }
        yield built.build();
      }
      default -> query;
    };
  }

  /**
   * A document may hold a word in a field that does not index it, so it need not be found by that
   * word. It must still be found by one of the clauses, so that an exclusion never adds a hit. Only
   * signs that no field indexes are idle beside one.
   */
  private static void addNeeded(
      List<Query> peers, Occur occur, boolean besideExclusion, BooleanQuery.Builder built) {
    List<Query> wanted = peers.stream().filter(peer -> !onlyExcludes(peer)).toList();
    var omitters = wanted.stream().map(LooseWords::omittersOf).toList();
    boolean areIdle =
        besideExclusion && omitters.stream().allMatch(each -> each.contains(Queries.ALL));
    var omissions = new Omissions(omitters, areIdle);
    int excused = 0;
    for (Query peer : peers) {
      var excuse = omissions.mayHold(omittersOf(peer));
      Query found = resolved(peer, false);
      built.add(excuse == null ? found : anyOf(List.of(found, LuceneRewrite.embed(excuse))), occur);
      excused += excuse == null ? 0 : 1;
    }
    if (!areIdle && excused > 0 && (excused == wanted.size() || occur == Occur.SHOULD)) {
      built.add(anyOf(wanted.stream().map(peer -> resolved(peer, false)).toList()), Occur.FILTER);
    }
  }

  /** Its clauses, without the parentheses around those that are all required. */
  private static List<BooleanClause> flattened(BooleanQuery group) {
    var clauses = new ArrayList<BooleanClause>();
    for (BooleanClause clause : group) {
      if (clause.occur() == Occur.MUST
          && clause.query() instanceof BooleanQuery inner
          && inner.getClauses(Occur.SHOULD).isEmpty()
          && hasWords(inner)) {
        clauses.addAll(flattened(inner));
      } else {
        clauses.add(clause);
      }
    }
    return clauses;
  }

  private static boolean hasWords(Query query) {
    return switch (query) {
      case BoostQuery boosted -> hasWords(boosted.getQuery());
      case BooleanQuery group -> group.clauses().stream().anyMatch(each -> hasWords(each.query()));
      default -> query instanceof LooseWord;
    };
  }

  private static boolean isExclusion(BooleanClause clause) {
    return clause.isProhibited()
        || (clause.query() instanceof BooleanQuery && onlyExcludes(clause.query()));
  }

  private static boolean onlyExcludes(Query query) {
    return query instanceof MatchAllDocsQuery
        || (query instanceof BoostQuery boosted && onlyExcludes(boosted.getQuery()))
        || (query instanceof BooleanQuery group
            && group.clauses().stream()
                .allMatch(each -> each.isProhibited() || onlyExcludes(each.query())));
  }

  /** The documents with a field that omits every word of the clause. */
  private static Set<quillstone.model.search.Query> omittersOf(Query query) {
    return switch (query) {
      case LooseWord word -> word.omitters();
      case BoostQuery boosted -> omittersOf(boosted.getQuery());
      case BooleanQuery group when group.getClauses(Occur.MUST_NOT).isEmpty() ->
          Omissions.common(group.clauses().stream().map(each -> omittersOf(each.query())).toList());
      default -> Set.of();
    };
  }

  static Query anyOf(List<Query> queries) {
    var any = new BooleanQuery.Builder();
    queries.forEach(query -> any.add(query, Occur.SHOULD));
    return any.build();
  }
}
