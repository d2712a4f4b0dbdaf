package quillstone.testkit.search;

import static quillstone.model.schema.Mapping.Type.DATE;
import static quillstone.model.schema.Mapping.Type.DOUBLE;
import static quillstone.model.schema.Mapping.Type.KEYWORD;
import static quillstone.model.schema.Mapping.Type.LONG;
import static quillstone.model.schema.Mapping.Type.TEXT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.util.NumericUtils;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Collapse;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.NumberSummary;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.Refinement;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.model.search.WordPattern;

/** Seeded searches of a {@link RandomCorpus} whose mapping has a text, a keyword and a date. */
public final class RandomQueries {
  private static final List<Float> BOOSTS = List.of(0f, 0.3f, 0.5f, 2f, 3f, 7.7f);
  private static final List<String> PATTERNS =
      List.of("*", "w1*", "fil*", "c?urt*", "*e*", "? 1", "d\\ *", "\\*");

  private final RandomGenerator random;
  private final RandomCorpus corpus;

  public RandomQueries(RandomGenerator random, RandomCorpus corpus) {
    this.random = random;
    this.corpus = corpus;
  }

  /** An OR, an AND or a phrase, at times filtered. Lucene's rewriting leaves its scores alone. */
  public Query plain() {
    List<Query> terms = some(1, 6, () -> term(field(TEXT))).stream().distinct().toList();
    Query query =
        switch (random.nextInt(4)) {
          case 0 -> phrase();
          case 1 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
          default -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
        };
    if (random.nextInt(5) < 3) {
      return query;
    }
    Query filter = random.nextBoolean() ? range() : term(field(KEYWORD));
    return new Query.Bool(List.of(query), List.of(), List.of(filter), List.of(), 0);
  }

  /** Any case of {@link Query}, nested up to three deep. */
  public Query any() {
    return nested(random.nextInt(4));
  }

  /** The query with a random limit, sort, count, facets, fetch and refinement. */
  public Search search(Query query) {
    return new Search(
            query,
            corpus.pick(List.of(0, 1, 3, 20, 20, 100)),
            random.nextInt(3) == 0 ? some(1, 3, this::sortKey) : List.of(),
            null,
            corpus.pick(List.of(0L, 0L, 5L, Long.MAX_VALUE)),
            random.nextInt(4) == 0 ? some(1, 3, this::facet) : List.of(),
            corpus.pick(List.of(Fetch.NOTHING, Fetch.SOURCE, Fetch.only("title"))))
        .refinedBy(random.nextInt(3) == 0 ? refinement() : null);
  }

  private Refinement refinement() {
    Query filter = random.nextBoolean() ? any() : null;
    List<Rescoring.Mode> modes = List.of(Rescoring.Mode.values());
    Rescoring rescoring =
        random.nextBoolean()
            ? null
            : new Rescoring(
                some(1, 3, this::scoreFunction),
                corpus.pick(modes),
                corpus.pick(modes),
                corpus.pick(List.of(Float.MAX_VALUE, 2f)));
    if (random.nextBoolean()) {
      return new Refinement(filter, null, rescoring);
    }
    Mapping.Field field = field(KEYWORD, LONG, DOUBLE, DATE);
    Query oneValue =
        new Query.Bool(
            List.of(),
            List.of(),
            List.of(filter == null ? new Query.MatchAll() : filter),
            List.of(new Query.Ids(corpus.idsWithSeveralValues(field))),
            0);
    return new Refinement(
        oneValue, new Collapse(field.name(), corpus.pick(List.of(1, 1, 3))), rescoring);
  }

  private Rescoring.ScoreFunction scoreFunction() {
    Mapping.Field field = field(DATE, LONG, DOUBLE);
    double unit = field.type() == DATE ? 1e9 : 0.5;
    ScoreCurve curve =
        switch (random.nextInt(5)) {
          case 0 -> null;
          case 4 -> new ScoreCurve.Shuffle(random.nextInt(9));
          case 1 ->
              new ScoreCurve.Factor(
                  field.name(), (float) (1 / unit), ScoreCurve.Modifier.SQUARE, 1);
          default ->
              new ScoreCurve.Decay(
                  field.name(),
                  corpus.pick(List.of(ScoreCurve.Shape.values())),
                  NumberSummary.realOf(field.type(), number(field)),
                  unit * random.nextInt(3),
                  unit * random.nextInt(1, 9),
                  0.5);
        };
    return new Rescoring.ScoreFunction(
        random.nextInt(3) == 0 ? any() : null, corpus.pick(BOOSTS), curve);
  }

  /** The page of a sorted search that follows this hit. */
  public static Search after(Search search, Hit hit) {
    return new Search(
            search.query(),
            search.limit(),
            search.sort(),
            hit.sortValues().subList(0, search.sort().size()),
            search.countUpTo(),
            search.facets(),
            search.fetch())
        .refinedBy(search.refinement());
  }

  private Query nested(int depth) {
    Supplier<Query> clause = () -> nested(random.nextInt(depth));
    return switch (depth == 0 ? -1 : random.nextInt(10)) {
      case -1 -> leaf();
      case 0 -> new Query.ConstantScore(clause.get());
      case 1 -> new Query.Boost(clause.get(), corpus.pick(BOOSTS));
      case 2, 3 -> new Query.DisMax(some(1, 4, clause), corpus.pick(List.of(0f, 0.3f, 1f)));
      case 4, 5 -> new Query.Bool(List.of(), some(1, 5, clause), List.of(), List.of(), 0);
      default ->
          new Query.Bool(
              some(-1, 2, clause),
              some(0, 4, clause),
              some(-3, 2, clause),
              some(-3, 2, clause),
              Math.max(0, random.nextInt(-4, 3)));
    };
  }

  private Query leaf() {
    Mapping.Field field = field(TEXT, KEYWORD);
    return switch (random.nextInt(20)) {
      case 0, 1, 2 -> phrase();
      case 3 -> new Query.Terms(field.name(), some(0, 4, () -> text(field)));
      case 4, 5 -> range();
      case 6 ->
          random.nextBoolean()
              ? new Query.Wildcard(field.name(), corpus.pick(PATTERNS))
              : new Query.TermRange(
                  field.name(),
                  random.nextInt(3) == 0 ? null : text(field),
                  random.nextBoolean(),
                  random.nextInt(3) == 0 ? null : text(field),
                  random.nextBoolean());
      case 7 -> new Query.Ids(some(0, 8, corpus::anyId));
      case 8 -> new Query.Exists(field(Mapping.Type.values()).name());
      case 9 -> random.nextInt(3) == 0 ? new Query.MatchNone() : new Query.MatchAll();
      case 10, 11 -> term(field);
      default -> term(field(TEXT));
    };
  }

  /** A prefix, or a word with a few edits allowed. Often more terms fit than its limit. */
  public WordPattern pattern() {
    Mapping.Field field = field(TEXT, KEYWORD);
    String text = text(field);
    int limit = corpus.pick(List.of(1, 2, 5, 50));
    int chars = Math.min(text.codePointCount(0, text.length()), random.nextInt(1, 3));
    return random.nextInt(3) == 0
        ? WordPattern.prefix(
            field.name(), text.substring(0, text.offsetByCodePoints(0, chars)), limit)
        : new WordPattern(
            field.name(),
            text,
            random.nextInt(1, 3),
            random.nextInt(2),
            random.nextBoolean(),
            limit);
  }

  /** A clause that only a coordinator can rank. */
  public Query draft() {
    var phrase = (Query.Phrase) phrase();
    String last = phrase.terms().getLast();
    return new Query.Draft(
        switch (random.nextInt(4)) {
          case 0 ->
              new QueryDraft.OpenPhrase(
                  phrase,
                  WordPattern.prefix(
                      phrase.field(),
                      last.isEmpty() ? "" : last.substring(0, last.offsetByCodePoints(0, 1)),
                      5));
          case 1 ->
              new QueryDraft.AcrossFields(
                  List.of(new Query.Term("title", last), new Query.Term("body", last)),
                  List.of(2f, 1f),
                  0.3f);
          default -> new QueryDraft.Variants(pattern());
        });
  }

  /** Spans or intervals, alone or beside other clauses. */
  public Query proximity() {
    Mapping.Field field = field(TEXT);
    boolean spans = random.nextBoolean();
    Supplier<Query> word =
        () ->
            switch (random.nextInt(12)) {
              case 0, 1 -> new Query.Wildcard(field.name(), corpus.pick(PATTERNS));
              case 2 -> regexp(field);
              default -> term(field);
            };
    ProximityRule rule = new RandomRules(random, word, spans).rule(random.nextInt(1, 4));
    Query near = new Query.Proximity(field.name(), rule, spans, spans ? 2.5f : 0);
    return switch (random.nextInt(10)) {
      case 0 -> new Query.Bool(List.of(near, term(field)), List.of(), List.of(), List.of(), 0);
      case 1 ->
          new Query.Bool(
              List.of(), List.of(near, term(field), regexp(field)), List.of(), List.of(), 0);
      case 2 -> new Query.Bool(List.of(term(field)), List.of(), List.of(near), List.of(), 0);
      case 3 -> new Query.Bool(List.of(term(field)), List.of(), List.of(), List.of(near), 0);
      case 4 -> new Query.DisMax(List.of(new Query.Boost(near, 3), term(field)), 0);
      default -> near;
    };
  }

  private Query regexp(Mapping.Field field) {
    return new Query.Regexp(
        field.name(), corpus.pick(List.of("w[1-3]+", ".*t", "fil.*|the")), 0, 0);
  }

  /** A few numbers of one field, and short runs of them. */
  public Query ranges() {
    Mapping.Field field = field(DATE, LONG, DOUBLE);
    List<Long> ends = some(1, 40, () -> number(field)).stream().distinct().sorted().toList();
    var mins = new ArrayList<Long>();
    var maxes = new ArrayList<Long>();
    for (int i = 0; i < ends.size(); i++) {
      mins.add(ends.get(i));
      i += i + 1 < ends.size() ? random.nextInt(2) : 0;
      maxes.add(ends.get(i));
    }
    return new Query.Ranges(field.name(), mins, maxes);
  }

  public Query term(Mapping.Field field) {
    return new Query.Term(field.name(), text(field));
  }

  private String text(Mapping.Field field) {
    if (field.type() == KEYWORD) {
      return corpus.keyword();
    }
    var tokens = Analyzers.tokens(Analyzers.of(field), corpus.word(), 1);
    return tokens.isEmpty() ? "absent" : tokens.getFirst().term();
  }

  private Query phrase() {
    Mapping.Field field = field(TEXT);
    List<String> terms = some(2, random.nextInt(2, 5), () -> text(field));
    var positions = new ArrayList<>(List.of(0));
    while (positions.size() < terms.size()) {
      positions.add(positions.getLast() + (random.nextInt(8) == 0 ? 2 : 1));
    }
    return new Query.Phrase(
        field.name(), terms, positions, corpus.pick(List.of(0, 0, 0, 0, 1, 2, 5, 102)));
  }

  private Query range() {
    Mapping.Field field = field(DATE, LONG, DOUBLE);
    long one = number(field);
    long other = number(field);
    return new Query.Range(field.name(), Math.min(one, other), Math.max(one, other));
  }

  private long number(Mapping.Field field) {
    if (field.type() == DOUBLE) {
      return NumericUtils.doubleToSortableLong(corpus.fraction());
    }
    return field.type() == DATE ? corpus.date() : corpus.whole();
  }

  private SortKey sortKey() {
    String field = field(KEYWORD, DATE, LONG, DOUBLE).name();
    return random.nextInt(5) < 2
        ? new SortKey(corpus.pick(List.of(SortKey.SCORE, SortKey.ID)), random.nextBoolean())
        : new SortKey(field, random.nextBoolean(), random.nextInt(4) == 0, random.nextInt(4) == 0);
  }

  private Facet facet() {
    if (random.nextInt(8) == 0) {
      Mapping.Field number = field(DATE, LONG, DOUBLE);
      return new Facet.Extremes(number.name(), number.type());
    }

    if (random.nextInt(6) == 0) {
      return random.nextBoolean() ? composite() : new Facet.Nested(composite(), unfilteredFacet());
    }
    return random.nextInt(3) == 0
        ? new Facet.Filtered(random.nextBoolean() ? any() : new Query.Exists("title"), facet())
        : unfilteredFacet();
  }

  private Facet unfilteredFacet() {
    Mapping.Field number = field(DATE, LONG, DOUBLE);
    return switch (random.nextInt(9)) {
      case 0 -> new Facet.Total();
      case 1 -> new Facet.Summary(number.name(), number.type());
      case 2 ->
          new Facet.Distinct(
              field(KEYWORD, DATE, LONG, DOUBLE).name(), corpus.pick(List.of(5, 100)));
      case 3, 4, 5 -> new Facet.Nested(buckets(), unfilteredFacet());
      default -> buckets();
    };
  }

  private Facet composite() {
    List<Facet.Source> sources =
        some(
            1,
            3,
            () ->
                new Facet.Source(
                    buckets(), random.nextBoolean(), random.nextBoolean(), random.nextBoolean()));
    List<Value> after = sources.stream().map(source -> keyOf(source.buckets())).toList();
    return new Facet.Composite(
        sources, random.nextBoolean() ? after : List.of(), corpus.pick(List.of(1, 3, 40)));
  }

  private Value keyOf(Facet buckets) {
    return corpus.mapping().fields().stream()
            .anyMatch(it -> it.name().equals(buckets.field()) && it.type() == KEYWORD)
        ? new Value.Text(corpus.keyword())
        : new Value.Numeric(random.nextInt(4));
  }

  private Facet buckets() {
    Facet present = bucketsOfValues();
    return random.nextInt(4) == 0 ? new Facet.OrMissing(present, keyOf(present)) : present;
  }

  private Facet bucketsOfValues() {
    Mapping.Field number = field(DATE, LONG, DOUBLE);
    Facet dates =
        random.nextBoolean()
            ? new Facet.ByCalendar(field(DATE).name(), corpus.pick(List.of(Facet.Unit.values())))
            : new Facet.ByInterval(field(DATE).name(), 3_600_000L << random.nextInt(12));
    return switch (random.nextInt(7)) {
      case 0, 1 -> dates;
      case 2 ->
          new Facet.InZone(
              dates,
              corpus.pick(List.of("America/New_York", "+05:30")),
              3_600_000L * random.nextInt(-1, 2));
      case 3 -> new Facet.ByStep(number.name(), number.type(), 1.5, 0.25);
      default -> new Facet.ByValue(field(KEYWORD, DATE, LONG, DOUBLE).name());
    };
  }

  private Mapping.Field field(Mapping.Type... types) {
    return corpus.pick(
        corpus.mapping().fields().stream()
            .filter(field -> List.of(types).contains(field.type()))
            .toList());
  }

  /** A minimum below zero makes an empty list more likely. */
  private <T> List<T> some(int min, int max, Supplier<T> item) {
    return Stream.generate(item).limit(Math.max(0, random.nextInt(min, max + 1))).toList();
  }
}
