package quillstone.bench.workload;

import static quillstone.bench.workload.ClauseDrawer.only;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.TextQuery.Fields;
import quillstone.bench.workload.TextQuery.Syntax;

/** Draws queries from the text of random documents, so most match a great many. */
final class QueryDrawer {
  private static final List<QueryClass> CLASSES = List.of(QueryClass.values());

  /** Which queries there are. */
  @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to the array.
  enum Repertoire {
    WIDE(33, 20, 11, 2, 9, 2, 5, 4, 3, 4, 2, 1, 4),
    LAWYERS(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 20, 80),
    /** Only {@code multi_match} on both fields, with one filter at most. */
    NARROW(45, 25, 13, 2, 12, 3);

    /** The share of each {@link QueryClass}, in its order. */
    private final int[] percent;

    Repertoire(int... percent) {
      this.percent = percent;
    }

    boolean has(QueryClass queryClass) {
      int index = CLASSES.indexOf(queryClass);
      return index < percent.length && percent[index] > 0;
    }
  }

  // The share of each length, from no words up.
  private static final int[] OR_LENGTHS = {0, 24, 30, 21, 11, 6, 3, 2, 1, 1, 1};
  private static final int[] AND_LENGTHS = {0, 0, 46, 30, 13, 5, 2, 1, 1, 1, 1};
  private static final int[] PHRASE_LENGTHS = {0, 0, 58, 27, 9, 4, 2};
  private static final int[] COMMON_PHRASE_LENGTHS = {0, 0, 35, 45, 20};
  private static final int[] BOOLEAN_LENGTHS = {0, 0, 20, 45, 23, 12};
  private static final int[] LAWYER_GROUPS = {0, 0, 25, 38, 22, 10, 5};

  private static final double FILTERED_SHARE = 0.4;
  private static final double ONE_SOURCE_IN_ONE_MONTH = 0.12;

  /**
   * What is settled before the words are drawn, so that avoiding repeats cannot skew it.
   *
   * @param size the number of words, or of groups in a class that has those
   */
  record Shape(QueryClass queryClass, int size, boolean filtered, Fields fields) {}

  private final Repertoire repertoire;
  private final Dice dice;
  private final WordPicker words;
  private final ClauseDrawer clauses;

  QueryDrawer(Repertoire repertoire, Corpus corpus, long documents, Dice dice) {
    this.repertoire = repertoire;
    this.dice = dice;
    this.words = new WordPicker(corpus, documents, dice);
    this.clauses = new ClauseDrawer(words, dice);
  }

  QueryClass anyClass() {
    return CLASSES.get(dice.percentile(repertoire.percent));
  }

  Shape shape(QueryClass queryClass) {
    int size =
        switch (queryClass) {
          case OR -> dice.percentile(OR_LENGTHS);
          case AND -> dice.percentile(AND_LENGTHS);
          case PHRASE -> dice.percentile(PHRASE_LENGTHS);
          case COMMON_PHRASE -> dice.percentile(COMMON_PHRASE_LENGTHS);
          case BOOLEAN, EXCLUDED -> dice.percentile(BOOLEAN_LENGTHS);
          case LONG_BOOLEAN -> dice.between(6, 10);
          case GROUPS, PROXIMITY -> dice.chance(0.7) ? 2 : 3;
          case PREFIX -> dice.between(1, 3);
          case COMMON_WORDS -> dice.between(1, 5);
          case PARAGRAPH -> dice.between(30, 120);
          case LAWYER, LAWYER_PREFIX -> dice.percentile(LAWYER_GROUPS);
          case TITLE, NEWEST_FIRST -> 0;
        };
    boolean filtered = repertoire != Repertoire.LAWYERS && dice.chance(FILTERED_SHARE);
    return new Shape(queryClass, size, filtered, fields(queryClass, size));
  }

  Document anyDocument() {
    return words.anyDocument();
  }

  /** A query of this shape from this document, or null if the document yielded none. */
  @Nullable TextQuery draw(Shape shape, Document document) {
    int size = shape.size();
    int[] body = document.body();
    boolean fromTitle =
        shape.fields() == Fields.TITLE
            || (shape.fields() == Fields.BOTH
                && size <= document.title().length / 2
                && dice.chance(0.25));
    int[] text = fromTitle ? document.title() : body;
    List<Clause> drawn =
        switch (shape.queryClass()) {
          case OR -> only(Match.ANY, words.scattered(text, size));
          case AND -> only(Match.ALL, words.scattered(text, size));
          case PHRASE -> only(Match.PHRASE, words.run(text, size, false));
          case COMMON_PHRASE -> only(Match.PHRASE, words.run(body, size, true));
          case BOOLEAN, LONG_BOOLEAN -> clauses.bool(body, size);
          case EXCLUDED -> clauses.excluded(text, size);
          case GROUPS -> clauses.groups(body, size);
          case PROXIMITY -> clauses.proximity(body, size);
          case PREFIX -> clauses.prefix(text, size);
          case COMMON_WORDS -> clauses.commonWords(body, size);
          case PARAGRAPH -> only(Match.ANY, words.run(body, size, _ -> true));
          case TITLE -> clauses.title(document.title());
          case LAWYER -> clauses.lawyer(body, size, false);
          case LAWYER_PREFIX -> clauses.lawyer(body, size, true);
          case NEWEST_FIRST -> throw new IllegalArgumentException("that is an order, not a shape");
        };
    Filter filter = shape.filtered() ? filter(document) : null;
    var query =
        new TextQuery(
            shape.queryClass(),
            drawn,
            filter,
            shape.fields(),
            syntax(drawn),
            TextQuery.Page.TITLES);
    return isWhole(query, shape) ? query : null;
  }

  private static boolean isWhole(TextQuery query, Shape shape) {
    for (Clause clause : query.clauses()) {
      for (Clause.Part part : clause.alternatives()) {
        if (part.words().isEmpty()) {
          return false;
        }
      }
    }
    return switch (shape.queryClass()) {
      case GROUPS, TITLE, LAWYER, LAWYER_PREFIX -> !query.clauses().isEmpty();
      default -> query.wordCount() == shape.size();
    };
  }

  private Fields fields(QueryClass queryClass, int size) {
    if (repertoire == Repertoire.NARROW) {
      return Fields.BOTH;
    }
    double titleShare =
        switch (queryClass) {
          case TITLE -> 0.7;
          case OR, AND, PHRASE, PREFIX -> size <= 3 ? 0.1 : 0;
          default -> 0;
        };
    if (dice.chance(titleShare)) {
      return Fields.TITLE;
    }
    return queryClass == QueryClass.TITLE || dice.chance(0.65) ? Fields.BOTH : Fields.BODY;
  }

  private Syntax syntax(List<Clause> drawn) {
    if (repertoire != Repertoire.WIDE) {
      return repertoire == Repertoire.NARROW ? Syntax.MATCH : Syntax.QUERY_STRING;
    }
    boolean optionalBesideRequired = false;
    boolean prefix = false;
    for (Clause clause : drawn) {
      optionalBesideRequired |=
          clause.occur() == Occur.SHOULD && drawn.getFirst().occur() == Occur.MUST;
      prefix |= clause.alternatives().getFirst().match() == Match.PREFIX;
    }
    if (!prefix && dice.chance(0.5)) {
      return Syntax.MATCH;
    }
    return optionalBesideRequired || dice.chance(0.5)
        ? Syntax.QUERY_STRING
        : Syntax.SIMPLE_QUERY_STRING;
  }

  /** A filter that the document passes. Date ranges span from a month to twenty years. */
  private Filter filter(Document document) {
    Integer day = document.publishedDay();
    if (day != null && repertoire == Repertoire.WIDE && dice.chance(ONE_SOURCE_IN_ONE_MONTH)) {
      LocalDate date = LocalDate.ofEpochDay(day);
      int first = day - date.getDayOfMonth() + 1;
      return new Filter.Both(
          new Filter.Source(document.source()),
          new Filter.Published(first, first + date.lengthOfMonth() - 1));
    }
    if (day == null || dice.chance(0.55)) {
      return dice.chance(0.6)
          ? new Filter.Kind(document.kind())
          : new Filter.Source(document.source());
    }
    int days = (int) (30 * StrictMath.pow(240, dice.unit()));
    int first = day - dice.below(days);
    return new Filter.Published(first, first + days);
  }
}
