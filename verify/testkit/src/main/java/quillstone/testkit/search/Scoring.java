package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.SmallFloat;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;
import quillstone.model.search.HitOrder;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.Query;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Statistics;
import quillstone.model.search.Value;

/**
 * Scores one document by walking the query as it is written. Every score is a float. As in Lucene,
 * boosts multiply on the way down, and each group of clauses is added up as doubles and then
 * rounded.
 */
record Scoring(Mapping mapping, Statistics statistics, ParsedDocument document) {
  private static final OptionalDouble NO_MATCH = OptionalDouble.empty();

  /** Empty if the document does not match. */
  OptionalDouble score(Query query, float boost) {
    return switch (query) {
      case Query.Term term ->
          bm25(
              term.field(),
              boost * statistics.idf(term),
              document.field(term.field()).positions(term.text()).size());
      case Query.Phrase phrase ->
          bm25(
              phrase.field(),
              boost * idf(phrase),
              Phrases.frequency(phrase, document.field(phrase.field())));
      case Query.Proximity near -> proximity(near, boost);
      case Query.Bool bool -> bool(bool, boost);
      case Query.DisMax disMax -> disMax(disMax, boost);
      case Query.Boost(Query inner, float factor) -> score(inner, factor * boost);
      case Query.ConstantScore(Query inner) -> constant(matches(inner), boost);
      case Query.Terms(String field, List<String> texts) ->
          constant(texts.stream().anyMatch(document.field(field).terms()::contains), boost);
      case Query.Range range -> constant(inRange(range), boost);
      case Query.Ranges(String field, List<Long> mins, List<Long> maxes) ->
          constant(
              IntStream.range(0, mins.size())
                  .anyMatch(i -> inRange(new Query.Range(field, mins.get(i), maxes.get(i)))),
              boost);
      case Query.HashedIds some -> constant(some.has(document.id().getBytes(UTF_8)), boost);
      case Query.Draft _, Query.LaterTerms _ ->
          throw new IllegalArgumentException("a draft was not resolved");
      case Query.TermRange range -> constant(hasTerm(range.field(), range), boost);
      case Query.Wildcard like -> constant(hasTerm(like.field(), like), boost);
      case Query.Regexp like -> constant(hasTerm(like.field(), like), boost);
      case Query.Fuzzy like -> constant(hasTerm(like.pattern().field(), like), boost);
      case Query.LaterFields later -> score(later.in(mapping), boost);
      case Query.Ids(List<String> ids) -> constant(ids.contains(document.id()), boost);
      case Query.Exists(String field) -> constant(!document.field(field).values.isEmpty(), boost);
      case Query.MatchAll _ -> constant(true, boost);
      case Query.MatchNone _ -> NO_MATCH;
    };
  }

  float rescored(@Nullable Rescoring rescoring, float score) {
    return rescoring == null
        ? score
        : rescoring.score(
            rescoring.scored() == null ? score : scoreOf(rescoring.scored()),
            rescoring.boost(rescoring.functions().stream().mapToDouble(this::valueOf).toArray()));
  }

  private float scoreOf(Rescoring.Part part) {
    if (!matches(part.query())) {
      return 0;
    }
    return switch (part) {
      case Rescoring.Part.Plain(Query query) -> (float) score(query, 1).orElseThrow();
      case Rescoring.Part.Changed(Rescoring functions) -> rescored(functions, 0);
      case Rescoring.Part.Joined(_, List<Rescoring.Part> parts, float tieBreaker) -> {
        double[] scores = parts.stream().mapToDouble(this::scoreOf).sorted().toArray();
        double others = DoubleStream.of(scores).limit(scores.length - 1).sum();
        yield (float) Math.min(Float.MAX_VALUE, scores[scores.length - 1] + others * tieBreaker);
      }
    };
  }

  private double valueOf(Rescoring.ScoreFunction function) {
    Query filter = function.filter();
    ScoreCurve curve = function.curve();
    if (filter != null && !matches(filter)) {
      return Double.NaN;
    }
    if (curve == null) {
      return 1;
    }
    if (curve instanceof ScoreCurve.Shuffle shuffle) {
      return shuffle.of(document.id().getBytes(UTF_8));
    }
    return document.field(curve.field()).values.stream()
        .mapToDouble(
            value ->
                NumberSummary.realOf(
                    requireNonNull(mapping.field(curve.field())).type(),
                    ((Value.Numeric) value).value()))
        .sorted()
        .limit(curve instanceof ScoreCurve.Factor ? 1 : Long.MAX_VALUE)
        .map(curve::at)
        .max()
        .orElse(curve.ifMissing());
  }

  boolean matches(Query query) {
    return score(query, 1).isPresent();
  }

  private static OptionalDouble constant(boolean matches, float boost) {
    return matches ? OptionalDouble.of(boost) : NO_MATCH;
  }

  private float idf(Query.Phrase phrase) {
    return sum(
        phrase.terms().stream()
            .mapToDouble(text -> statistics.idf(new Query.Term(phrase.field(), text)))
            .toArray());
  }

  private OptionalDouble bm25(String name, float weight, float frequency) {
    Mapping.Field field = mapping.field(name);
    if (frequency == 0 || field == null) {
      return NO_MATCH;
    }
    // Lucene keeps a text's length in one byte, and keeps none for a keyword.
    float length =
        field.type() == Mapping.Type.TEXT
            ? SmallFloat.byte4ToInt(SmallFloat.intToByte4(document.field(name).length()))
            : 1;
    int number = mapping.numberOf(name);
    float b = mapping.b(number);
    float inverseNorm =
        1 / (mapping.k1(number) * ((1 - b) + b * length / statistics.averageLength(name)));
    return OptionalDouble.of(weight - weight / (1 + frequency * inverseNorm));
  }

  private OptionalDouble bool(Query.Bool bool, float boost) {
    double[] must = scores(bool.must(), boost);
    double[] should = scores(bool.should(), boost);
    boolean onlyOptional = bool.must().isEmpty() && bool.filter().isEmpty();
    boolean matches =
        must.length == bool.must().size()
            && should.length >= Math.max(bool.minimumShouldMatch(), onlyOptional ? 1 : 0)
            && bool.filter().stream().allMatch(this::matches)
            && bool.mustNot().stream().noneMatch(this::matches);
    return matches ? OptionalDouble.of(sum(must) + sum(should)) : NO_MATCH;
  }

  private OptionalDouble disMax(Query.DisMax disMax, float boost) {
    double[] scores = DoubleStream.of(scores(disMax.clauses(), boost)).sorted().toArray();
    if (scores.length == 0) {
      return NO_MATCH;
    }
    double others = DoubleStream.of(scores).limit(scores.length - 1).sum();
    return OptionalDouble.of((float) (scores[scores.length - 1] + others * disMax.tieBreaker()));
  }

  /** The scores of the clauses that match. */
  private double[] scores(List<Query> clauses, float boost) {
    return clauses.stream().flatMapToDouble(clause -> score(clause, boost).stream()).toArray();
  }

  private static float sum(double[] scores) {
    return (float) DoubleStream.of(scores).sum();
  }

  private boolean inRange(Query.Range range) {
    return document.field(range.field()).values.stream()
        .anyMatch(v -> v instanceof Value.Numeric(long n) && range.min() <= n && n <= range.max());
  }

  private OptionalDouble proximity(Query.Proximity query, float boost) {
    float frequency = Proximities.frequency(query, document.field(query.field()));
    return query.spans()
        ? bm25(query.field(), boost * query.idf(), frequency)
        : constant(frequency > 0, boost * (1 - 1 / (1 + frequency)));
  }

  private boolean hasTerm(String field, Query terms) {
    return document.field(field).terms().stream().anyMatch(fitting(terms));
  }

  /** Tells the terms that a query of terms stands for. */
  static Predicate<String> fitting(Query terms) {
    return switch (terms) {
      case Query.Term term -> term.text()::equals;
      case Query.Terms any -> any.texts()::contains;
      case Query.TermRange range ->
          term ->
              inOrder(range.from(), term, range.fromIncluded())
                  && inOrder(term, range.to(), range.toIncluded());
      case Query.Wildcard(String field, String pattern) ->
          acceptedBy(
              WildcardQuery.toAutomaton(
                  new Term(field, pattern), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
      case Query.Fuzzy fuzzy -> fuzzy.pattern()::fits;
      case Query.Regexp regexp -> acceptedBy(LuceneLeaves.automaton(regexp));
      default -> throw new IllegalArgumentException("not a query of terms: " + terms);
    };
  }

  private static Predicate<String> acceptedBy(Automaton automaton) {
    return term -> Operations.run(automaton, term);
  }

  private static boolean inOrder(@Nullable String a, @Nullable String b, boolean mayEqual) {
    return a == null || b == null || HitOrder.compareText(a, b) < (mayEqual ? 1 : 0);
  }
}
