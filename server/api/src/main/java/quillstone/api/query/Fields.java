package quillstone.api.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;

/**
 * The fields that one clause searches, with their boosts. One that the mapping lacks is refused or,
 * if it is to be ignored, left out.
 *
 * @param isPart whether the clause searches others too
 */
record Fields(
    FieldExpansion expansion, Map<Field, Float> boosts, Leniency leniency, boolean isPart) {
  /**
   * What becomes of a clause in a field that cannot run it. With any but the first it matches
   * nothing there, and {@link DroppedClauses} hears of it if a document could have matched.
   */
  enum Leniency {
    /** It is refused. */
    NONE,
    /** The clause names its fields, so the value may be a slip that was meant for this one. */
    ASKED,
    /** It names none, so a date or a number is expected to pass over a word. */
    BY_DEFAULT,
    /** The same, but it is refused if no text field can run it. */
    TYPED;

    static Leniency asked(boolean lenient) {
      return lenient ? ASKED : NONE;
    }
  }

  /** The document's id, which queries may treat as a keyword. */
  static final Field ID = Field.of("_id", Mapping.Type.KEYWORD);

  /** The index's names, which a clause asks of as it would of a keyword. */
  private static final Field INDEX = Field.of("_index", Mapping.Type.KEYWORD);

  private static final Pattern BOOST = Pattern.compile("\\d{1,6}(\\.\\d*)?|\\.\\d+");

  private static final int MOST_COMPARED_TERMS = 4096;

  private static final Pattern BETWEEN_WORDS = Pattern.compile("(?U)[\\s,;/|]+");
  private static final Pattern PIECE = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}\\p{M}'’]*+");

  private Fields(FieldExpansion expansion, Map<Field, Float> boosts, Leniency leniency) {
    this(expansion, boosts, leniency, /* isPart= */ false);
  }

  /** The field with exactly this name. */
  static Fields named(Context context, String name, boolean lenient) {
    Field field = lookUp(context, name);
    return new Fields(
        context.expansion(), field == null ? Map.of() : Map.of(field, 1f), Leniency.asked(lenient));
  }

  /**
   * Reads names such as {@code title^2} and {@code body*}. As in OpenSearch, a name that is
   * repeated has its last boost, and the boosts of different names that fit one field multiply.
   */
  static Fields matching(Context context, List<String> specs, Leniency leniency) {
    var byPattern = new LinkedHashMap<String, Float>();
    for (String spec : specs) {
      int sign = spec.indexOf('^');
      byPattern.put(
          sign < 0 ? spec : spec.substring(0, sign),
          sign < 0 ? 1 : boostOf(spec.substring(sign + 1)));
    }
    var boosts = new LinkedHashMap<Field, Float>();
    byPattern.forEach(
        (pattern, boost) ->
            expand(context, pattern).forEach(field -> boosts.merge(field, boost, (a, b) -> a * b)));
    return new Fields(context.expansion(), boosts, leniency);
  }

  /** Each field's sub-field with this suffix where it has one, as for quoted text. */
  Fields withSuffix(Context context, String suffix) {
    Mapping mapping = context.mapping();
    if (suffix.isEmpty()) {
      return this;
    }
    // Each look-up goes through the mapping.
    expansion.count(boosts.size(), 0);
    if (mapping.fields().stream().noneMatch(field -> field.name().endsWith(suffix))) {
      expansion.dropped().missing("*" + suffix);
    }
    var suffixed = new LinkedHashMap<Field, Float>();
    boosts.forEach(
        (field, boost) -> {
          Field exact = mapping.field(field.name() + suffix);
          suffixed.merge(
              exact == null ? field : context.reading().apply(exact), boost, (a, b) -> a * b);
        });
    return new Fields(expansion, suffixed, leniency);
  }

  /** Some of them, which a clause searches apart from the others. */
  Fields part(Map<Field, Float> some) {
    return new Fields(expansion, some, leniency, /* isPart= */ true);
  }

  /**
   * Reports a text of stop words or signs, for a clause that would then exclude or demand nothing.
   *
   * @param quoted whether it is a phrase
   */
  void checkHasWords(String text, boolean quoted) {
    if (!expansion.dropped().isStrict()) {
      return;
    }
    expansion.count(boosts.size(), text.length());
    checkIsIndexed(text);
    checkNoneIsBlind(text, quoted);
  }

  /**
   * The same for each word of an excluded text of which any word will do. A sign between them is
   * idle. A text with no indexed word at all is left to {@link #checkHasWords}.
   */
  void checkAlternatives(String text) {
    if (!expansion.dropped().isStrict() || texts().allMatch(field -> isBlind(field, text, false))) {
      return;
    }
    expansion.count(boosts.size(), text.length());
    BETWEEN_WORDS
        .splitAsStream(text)
        .filter(TypedWord::hasLetterOrDigit)
        .distinct()
        .forEach(this::checkAlternative);
  }

  /** An analyzer may cut it further, as at the hyphen of {@code will-trust}. */
  private void checkAlternative(String word) {
    checkNoneIsBlind(word, /* quoted= */ false);
    for (String piece : PIECE.matcher(word).results().map(MatchResult::group).distinct().toList()) {
      if (!piece.equals(word)) {
        reportBlind(firstLeftOut(field -> dropsFrom(word, piece, field)), piece);
      }
    }
  }

  private boolean dropsFrom(String word, String piece, Field field) {
    if (!isBlind(field, piece, /* quoted= */ false)) {
      return false;
    }
    expansion.count(1, word.length());
    String without = PIECE.matcher(word).replaceAll(it -> it.group().equals(piece) ? " " : "$0");
    return termsOf(field, word).equals(termsOf(field, without));
  }

  private static List<String> termsOf(Field field, String text) {
    return TextQueries.tokens(field, Analyzers.ofQueries(field), text, MOST_COMPARED_TERMS).stream()
        .map(Analyzers.Token::term)
        .toList();
  }

  private static boolean isBlind(Field field, String text, boolean quoted) {
    return TextQueries.tokens(
            field, quoted ? Analyzers.ofPhrases(field) : Analyzers.ofQueries(field), text, 1)
        .isEmpty();
  }

  private void checkNoneIsBlind(String text, boolean quoted) {
    reportBlind(firstLeftOut(field -> isBlind(field, text, quoted)), text);
  }

  private void reportBlind(@Nullable Field blind, String text) {
    if (blind != null) {
      expansion
          .dropped()
          .unfit(
              "looks for [%s], of which [%s] indexes no word: leave it out, or name a field that does"
                  .formatted(text, blind.name()));
    }
  }

  /** Reports a value that its keyword leaves out, since documents may have it all the same. */
  void checkIsIndexed(String value) {
    if (!expansion.dropped().isStrict()
        || boosts.isEmpty()
        || boosts.keySet().stream().anyMatch(field -> value.length() <= field.ignoreAbove())) {
      return;
    }
    expansion
        .dropped()
        .unfit(
            "looks for a value that is longer than the [ignore_above] of [%s], and so is not indexed"
                .formatted(boosts.keySet().iterator().next().name()));
  }

  /** A text field that fails, while no other stands in for it with the same text. */
  private @Nullable Field firstLeftOut(Predicate<Field> fails) {
    Map<Boolean, List<Field>> byFailure = texts().collect(Collectors.partitioningBy(fails));
    Set<String> searched =
        byFailure.getOrDefault(false, List.of()).stream()
            .map(Field::path)
            .collect(Collectors.toSet());
    return byFailure.getOrDefault(true, List.of()).stream()
        .filter(field -> !searched.contains(field.path()))
        .findFirst()
        .orElse(null);
  }

  private Stream<Field> texts() {
    return boosts.keySet().stream().filter(field -> field.type() == Mapping.Type.TEXT);
  }

  /** Whether none of them indexes this word, such as a stop word, of the text at this path. */
  boolean omits(String path, String word) {
    expansion.count(boosts.size(), word.length());
    return boosts.keySet().stream()
        .filter(field -> field.type() == Mapping.Type.TEXT && field.path().equals(path))
        .noneMatch(field -> Omissions.keeps(field, word));
  }

  /**
   * The best of each field's query.
   *
   * @param chars the length of the text that each is made from
   * @param build gives null where the text has no terms
   * @return null if every field's query was null
   */
  @Nullable Query best(
      float tieBreaker, int chars, Function<Field, ? extends @Nullable Query> build) {
    if (boosts.isEmpty()) {
      return Queries.NONE;
    }
    expansion.count(boosts.size(), chars);
    var clauses = new ArrayList<Query>(boosts.size());
    Map<Field, String> faults = null;
    for (var entry : boosts.entrySet()) {
      Query query;
      try {
        query = attempt(entry.getKey(), build);
      } catch (InvalidValueException e) {
        faults = faults == null ? new LinkedHashMap<>() : faults;
        faults.put(
            entry.getKey(),
            "cannot query field [" + entry.getKey().name() + "]: " + e.getMessage());
        query = Queries.NONE;
      }
      if (query != null) {
        clauses.add(Queries.boosted(query, entry.getValue()));
      }
      if (faults != null && leniency == Leniency.NONE && !expansion.isSparing()) {
        break;
      }
    }
    if (faults != null && !expansion.isSparing()) {
      refuseOrReport(faults);
    }
    return clauses.isEmpty() ? null : Queries.bestOf(clauses, tieBreaker);
  }

  /** As {@link #best}, for one field, where there is always a query. */
  Query each(Function<Field, Query> build) {
    Query query = best(0, 0, build);
    return query == null ? Queries.NONE : query;
  }

  private @Nullable Query attempt(Field field, Function<Field, ? extends @Nullable Query> build) {
    Query query = build.apply(field);
    if (field.distinctTerms() && query != null && needsPositions(query)) {
      ProximityRules.requirePositions(field);
    }
    return field.equals(INDEX) && query != null
        ? IndexQueries.decided(query, expansion.indexNames())
        : query;
  }

  /** A text field holds any value, so there a fault always loses what the clause was to find. */
  private void refuseOrReport(Map<Field, String> faults) {
    String first = faults.values().iterator().next();
    if (leniency == Leniency.NONE) {
      throw new ApiException(400, UnmappedFields.IN_SEARCH, first);
    }
    if (leniency == Leniency.TYPED && texts().allMatch(faults::containsKey)) {
      texts()
          .findFirst()
          .ifPresent(
              text -> {
                throw new ApiException(
                    400, UnmappedFields.IN_SEARCH, Objects.requireNonNull(faults.get(text)));
              });
    }
    DroppedClauses dropped = expansion.dropped();
    if (!dropped.isStrict()) {
      return;
    }
    String lost = faults.get(firstLeftOut(faults::containsKey));
    boolean inAll = !isPart && faults.size() == boosts.size();
    if (lost != null || (inAll && leniency == Leniency.ASKED)) {
      dropped.unfit(lost == null ? first : lost);
    } else if (leniency == Leniency.ASKED) {
      dropped.passedOver(first);
    } else if (inAll) {
      dropped.fitsNoField(first);
    }
  }

  private static boolean needsPositions(Query query) {
    return switch (query) {
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter(), bool.mustNot())
              .flatMap(List::stream)
              .anyMatch(Fields::needsPositions);
      case Query.DisMax best -> best.clauses().stream().anyMatch(Fields::needsPositions);
      case Query.Boost boost -> needsPositions(boost.query());
      case Query.ConstantScore constant -> needsPositions(constant.query());
      case Query.Draft(QueryDraft draft) ->
          draft instanceof QueryDraft.OpenPhrase || draft instanceof QueryDraft.OpenProximity;
      default -> query instanceof Query.Phrase || query instanceof Query.Proximity;
    };
  }

  private static List<Field> expand(Context context, String pattern) {
    if (pattern.contains("*")) {
      List<Field> fitting = context.expansion().fitting(pattern);
      if (fitting.isEmpty()) {
        context.takeAsEmpty(pattern);
      }
      return fitting.stream().map(context.reading()).toList();
    }
    Field field = lookUp(context, pattern);
    return field == null ? List.of() : List.of(field);
  }

  private static @Nullable Field lookUp(Context context, String name) {
    if (name.equals(ID.name())) {
      return ID;
    }
    if (name.equals(INDEX.name()) && !context.expansion().indexNames().isEmpty()) {
      return INDEX;
    }
    if (name.isEmpty() || name.startsWith("_")) {
      throw ApiException.badRequest("queries on field [" + name + "] are not supported");
    }
    Field field = context.mapping().field(name);
    if (field == null) {
      context.takeAsEmpty(name);
    }
    return field == null ? null : context.reading().apply(field);
  }

  private static float boostOf(String text) {
    if (text.length() == 1 && text.charAt(0) >= '0' && text.charAt(0) <= '9') {
      return (float) (text.charAt(0) - '0');
    }
    if (!BOOST.matcher(text).matches()) {
      throw ApiException.badRequest(
          "a field's boost must be a number below " + Queries.MAX_BOOST + ", not [" + text + "]");
    }
    return Float.parseFloat(text);
  }
}
