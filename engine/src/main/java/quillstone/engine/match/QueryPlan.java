package quillstone.engine.match;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.HashedTerm;
import quillstone.engine.segment.NumberRange;
import quillstone.engine.segment.Postings;
import quillstone.engine.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** A query with its weights, ready for any segment. Immutable and thread-safe. */
public final class QueryPlan {
  /** So many terms of a list are cheaper as a disjunction than joined in a bitmap beforehand. */
  private static final int MAX_LISTED_TERMS = 8;

  /** A field that the mapping lacks has a negative number and no type. */
  private record Field(String name, int number, Mapping.@Nullable Type type, float averageLength) {}

  private final Archive archive;
  private final Statistics statistics;
  private final BooleanSupplier abandoned;
  private final QueryTerms lookups = new QueryTerms();
  private final Clause root;

  /** A query mostly names one field many times in a row. */
  private @Nullable Field lastField;

  /**
   * Compiles a query.
   *
   * @param statistics may be {@link Statistics#NONE} if no score will be asked for
   * @param abandoned once it is true, a search that is reading many terms throws {@link
   *     java.util.concurrent.CancellationException}
   */
  public QueryPlan(Archive archive, Query query, Statistics statistics, BooleanSupplier abandoned) {
    this.archive = archive;
    this.statistics = statistics;
    this.abandoned = abandoned;
    root = compile(query, 1);
  }

  /** Makes the searches of these segments, which are about to begin, a little quicker. */
  public void prefetch(List<SegmentView> views) {
    lookups.prefetch(views);
  }

  @Nullable Matcher bind(Clause.Scope scope, float bar) {
    return root.bind(scope, Matcher.needOf(bar, root.ceiling()));
  }

  /** As in Lucene, boosts multiply on the way down. */
  private Clause compile(Query query, float boost) {
    return switch (query) {
      case Query.Term term -> term(term, boost);
      case Query.Phrase phrase -> phrase(phrase, boost);
      case Query.Bool bool -> bool(bool, boost);
      case Query.DisMax disMax -> disMax(disMax, boost);
      case Query.Boost(Query inner, float factor) -> compile(inner, factor * boost);
      case Query.ConstantScore(Query inner) -> constant(compile(inner, 0), boost);
      case Query.Terms terms when terms.texts().size() <= MAX_LISTED_TERMS ->
          constant(anyOf(terms), boost);
      case Query.Terms terms -> termSet(terms.field(), TermSetClause.expand(terms), boost);
      case Query.TermRange range -> termSet(range.field(), TermSetClause.expand(range), boost);
      case Query.Wildcard like -> termSet(like.field(), TermSetClause.expand(like), boost);
      case Query.Range range -> range(range, boost);
      case Query.Ids(List<String> ids) -> ids(ids, boost);
      case Query.Exists(String name) -> exists(name, boost);
      case Query.MatchAll _ ->
          new Clause(boost, (scope, _) -> new DocSetMatcher.All(scope.segment().size(), boost));
      case Query.MatchNone _ -> Clause.NONE;
    };
  }

  private List<Clause> compileAll(List<Query> queries, float boost) {
    var clauses = new ArrayList<Clause>(queries.size());
    for (Query query : queries) {
      clauses.add(compile(query, boost));
    }
    return clauses;
  }

  private Clause term(Query.Term term, float boost) {
    var text = new HashedTerm(new BytesRef(term.text()));
    Field known = field(term.field());
    lookups.add(known.number, text);
    Bm25.Weight weight = weight(known, boost == 0 ? 0 : boost * statistics.idf(term));
    boolean keyword = known.type == Mapping.Type.KEYWORD;
    return onField(
        term.field(),
        weight.weight(),
        (field, _) -> {
          Postings postings = field.postings(text);
          return postings == null
              ? null
              : TermMatcher.of(postings, new Bm25(weight, field), keyword);
        });
  }

  private Clause phrase(Query.Phrase query, float boost) {
    Field known = field(query.field());
    if (known.type != Mapping.Type.TEXT) {
      return Clause.NONE;
    }
    double idf = 0;
    for (String text : query.terms()) {
      idf += statistics.idf(new Query.Term(query.field(), text));
    }
    Bm25.Weight weight = weight(known, boost * (float) idf);
    var phrase = PhraseTerms.of(query);
    phrase.terms().forEach(text -> lookups.add(known.number, text));
    return onField(
        query.field(),
        weight.weight(),
        (field, _) -> {
          Postings[] words = phrase.postings(field);
          if (words == null) {
            return null;
          }
          return phrase.slop() == 0
              ? PhraseMatcher.of(field, phrase, words, new Bm25(weight, field))
              : ProximityMatcher.of(field, phrase, words, weight);
        });
  }

  private Clause bool(Query.Bool bool, float boost) {
    List<Clause> required = compileAll(bool.must(), boost);
    required.addAll(compileAll(bool.filter(), 0));
    return BooleanClause.of(
        required,
        compileAll(bool.should(), boost),
        Math.max(bool.minimumShouldMatch(), required.isEmpty() ? 1 : 0),
        compileAll(bool.mustNot(), 0));
  }

  private Clause disMax(Query.DisMax disMax, float boost) {
    List<Clause> clauses = compileAll(disMax.clauses(), boost);
    double best = 0;
    for (Clause clause : clauses) {
      best = Math.max(best, clause.ceiling());
    }
    double ceiling = best + disMax.tieBreaker() * (Clause.sumOfCeilings(clauses) - best);
    if (disMax.tieBreaker() > 0) {
      return new Clause(
          ceiling, (scope, _) -> DisMaxMatcher.of(scope.bindAll(clauses, 0), disMax.tieBreaker()));
    }
    return new Clause(ceiling, (scope, need) -> DisMaxMatcher.of(scope.bindAll(clauses, need), 0));
  }

  private Clause anyOf(Query.Terms terms) {
    List<Clause> each =
        terms.texts().stream().map(text -> term(new Query.Term(terms.field(), text), 0)).toList();
    return BooleanClause.of(List.of(), each, 1, List.of());
  }

  private static Clause constant(Clause unscored, float score) {
    return new Clause(
        score,
        (scope, _) -> {
          Matcher matcher = unscored.bind(scope, 0);
          return matcher == null || score == 0 ? matcher : new ConstantScoreMatcher(matcher, score);
        });
  }

  private Clause termSet(String name, TermSetClause.Expansion expansion, float score) {
    return onField(name, score, new TermSetClause(expansion, score, abandoned));
  }

  private Clause range(Query.Range query, float score) {
    return onField(
        query.field(),
        score,
        (field, scope) -> {
          NumberRange range = field.column().range(query.min(), query.max());
          return range.estimate() == 0
              ? null
              : new DocSetMatcher.OfRange(range, scope.segment().size(), score);
        });
  }

  private Clause exists(String name, float score) {
    return onField(
        name,
        score,
        (field, scope) ->
            new DocSetMatcher.OfSet(field.withValue(), scope.segment().size(), score));
  }

  private Clause ids(List<String> ids, float score) {
    List<Key> keys = ids.stream().map(archive::keyOf).toList();
    return new Clause(
        score,
        (scope, _) -> {
          var set = new DocWindow(scope.from(), scope.to());
          for (Key key : keys) {
            int doc = scope.segment().find(key.shard(), key.id().getBytes(UTF_8));
            if (scope.from() <= doc && doc < scope.to()) {
              set.add(doc);
            }
          }
          return set.isEmpty() ? null : new DocSetMatcher.OfSet(set, keys.size(), score);
        });
  }

  private Bm25.Weight weight(Field field, float weight) {
    Mapping mapping = archive.mapping();
    return new Bm25.Weight(weight, mapping.k1(), mapping.b(), field.averageLength);
  }

  private Clause onField(String name, float ceiling, Clause.OnField clause) {
    int number = field(name).number;
    if (number < 0) {
      return Clause.NONE;
    }
    return new Clause(
        ceiling,
        (scope, _) -> {
          FieldIndex field = scope.segment().field(number);
          return field == null ? null : clause.bind(field, scope);
        });
  }

  private Field field(String name) {
    if (lastField == null || !lastField.name.equals(name)) {
      int number = archive.mapping().numberOf(name);
      Mapping.Type type = number < 0 ? null : archive.mapping().fields().get(number).type();
      lastField = new Field(name, number, type, statistics.averageLength(name));
    }
    return lastField;
  }
}
