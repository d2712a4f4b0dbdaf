package quillstone.api.query;

import static quillstone.api.query.Queries.embed;
import static quillstone.api.query.TypedWord.pattern;
import static quillstone.api.query.TypedWord.unescaped;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.BoxTree.All;
import quillstone.api.query.BoxTree.Any;
import quillstone.api.query.BoxTree.Boosted;
import quillstone.api.query.BoxTree.InField;
import quillstone.api.query.BoxTree.Near;
import quillstone.api.query.BoxTree.Not;
import quillstone.api.query.BoxTree.OpenPhrase;
import quillstone.api.query.BoxTree.Phrase;
import quillstone.api.query.BoxTree.Range;
import quillstone.api.query.BoxTree.Signed;
import quillstone.api.query.BoxTree.Strange;
import quillstone.api.query.BoxTree.Word;
import quillstone.api.query.Fields.Leniency;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/**
 * Builds the query of a search box's tree, with a {@link LooseWord} for each plain word. A null is
 * a part of which nothing is indexed, and {@link DroppedClauses} has heard of it.
 */
final class BoxQueries {
  private static final String EXISTS = "_exists_";

  /** A keyword may end in such signs, but no word of a text does. */
  private static final Pattern PREFIX_AND_SIGNS =
      pattern("((?:[^*?\\\\]|\\\\.)++)\\*((?:\\\\" + TypedWord.AFTER_OPERATOR + ")*+)");

  private static final Pattern COMPARISON = pattern("([<>])(=?+) ?+(?=.*[\\p{L}\\p{N}])(.+)");

  /** Neither a plain word nor a plain number, whatever punctuation ends it. */
  private static final Pattern CODE = Pattern.compile("(?U)(?!(?:\\p{Alpha}++|\\d++)\\W*+$).+");

  /**
   * Where a part of the tree stands.
   *
   * @param name of the field that governs it, if any
   * @param isOptional whether a hit may lack it
   */
  private record Place(@Nullable String name, boolean isOptional) {
    Place optional() {
      return new Place(name, true);
    }
  }

  private final Context context;
  private final Fields defaultFields;
  private final DateMath dates;
  private final float tieBreaker;
  private final Consumer<ApiException> ifNoMatch;
  private boolean hasStrangeName;

  /** Tells {@code ifNoMatch} what the user is to hear in place of an empty result. */
  BoxQueries(Context context, float tieBreaker, Consumer<ApiException> ifNoMatch) {
    this.context = context;
    this.tieBreaker = tieBreaker;
    this.ifNoMatch = ifNoMatch;
    defaultFields = context.boxFields();
    dates = context.dates().withPeriods();
  }

  @Nullable Query of(BoxTree tree) {
    return query(tree, new Place(null, /* isOptional= */ false));
  }

  private @Nullable Query query(BoxTree tree, Place place) {
    String name = place.name();
    return switch (tree) {
      case All(var parts) -> all(parts, place);
      case Signed(var parts) -> all(parts, place);
      case Not _ -> all(List.of(tree), place);
      case Any(var alternatives) ->
          any(alternatives.stream().map(each -> query(each, place.optional())).toList());
      case Boosted(BoxTree operand, float boost) -> {
        Query inner = query(operand, place);
        yield inner == null ? null : new BoostQuery(inner, boost);
      }
      case InField(String field, BoxTree operand) ->
          query(operand, new Place(field, place.isOptional()));
      case Strange(String strange, BoxTree text) -> {
        reportStrange(strange, place);
        yield query(text, place);
      }
      case BoxTree.Empty _ -> {
        if (place.isOptional() || context.dropped().isInExclusion()) {
          context.dropped().unfit("gives [%s] no value".formatted(name));
        }
        yield embed(Queries.NONE);
      }
      case Word word -> name == null ? word(word) : value(name, word);
      case Phrase(String text, int slop) -> phrase(name, text, slop);
      case Range(Bound from, Bound to) -> range(name, from, to);
      case OpenPhrase _, Near _ ->
          embed(ConnectorRules.query(context, fieldsOf(name), tieBreaker, tree));
    };
  }

  private @Nullable Query all(List<BoxTree> parts, Place place) {
    var clauses = new ArrayList<BooleanClause>();
    for (BoxTree part : parts) {
      Query query =
          part instanceof Not(BoxTree operand)
              ? query(operand, place.optional())
              : query(part, place);
      if (query != null) {
        clauses.add(new BooleanClause(query, part instanceof Not ? Occur.MUST_NOT : Occur.MUST));
      }
    }
    return clauses.isEmpty() ? null : Alternatives.allOf(clauses);
  }

  private static @Nullable Query any(List<@Nullable Query> alternatives) {
    List<Query> indexed = alternatives.stream().filter(Objects::nonNull).toList();
    return switch (indexed.size()) {
      case 0 -> null;
      case 1 -> indexed.getFirst();
      default -> LooseWords.anyOf(indexed);
    };
  }

  /**
   * Such a name may be a slip, as in {@code kidn:news}, or part of a title. It is refused if no
   * document has its text. Where a hit need not have that, finding something would prove nothing,
   * so there it is refused at once.
   */
  private void reportStrange(String name, Place place) {
    context.dropped().missing(name);
    if (context.mapping().ignores(name)) {
      return;
    }
    var refusal =
        new ApiException(
            400,
            UnmappedFields.IN_SEARCH,
            "the mapping has no field [%s]: correct the name, or put the text in quotes"
                .formatted(name));
    if (place.isOptional()) {
      throw refusal;
    }
    if (!hasStrangeName) {
      ifNoMatch.accept(refusal);
    }
    hasStrangeName = true;
  }

  /** A word that no name governs. */
  private @Nullable Query word(Word word) {
    return switch (word.read()) {
      case TypedWord.Plain(String text) ->
          text.equals("*") ? embed(Queries.ALL) : inAnyField(unescaped(text));
      case TypedWord.Prefix(String start) ->
          embed(best(defaultFields, start, each -> terms(each).prefix(unescaped(start))));
      case TypedWord.Fuzzy fuzzy -> fuzzy(defaultFields, fuzzy);
      case TypedWord.Wildcard(String pattern, String orText) -> wildcard(pattern, orText);
    };
  }

  /** If the word could be a code, it is an id too. */
  private LooseWord inAnyField(String text) {
    var words =
        best(
            defaultFields,
            text,
            each ->
                isNoDateThere(each, text)
                    ? Queries.NONE
                    : context.text().words(each, text, /* all= */ true, dates));
    if (words != null && CODE.matcher(text).matches()) {
      words = Queries.joined(List.of(words, ValueQueries.ids(List.of(text))), false);
    }
    return new LooseWord(context, text, defaultFields, words);
  }

  /** Whoever types {@code § 1983} does not mean all that was published in that year. */
  private static boolean isNoDateThere(Field field, String text) {
    return field.type().isDate() && DateMath.isPeriod(text);
  }

  private @Nullable Query wildcard(String pattern, String orText) {
    var fitting = best(defaultFields, pattern, each -> terms(each).fitting(pattern));
    if (fitting == null || !pattern.startsWith("*")) {
      Query pasted = orText.isEmpty() ? null : phrase(null, unescaped(orText), 0);
      return any(Arrays.asList(embed(fitting), pasted));
    }
    // Pasted text has such stars for emphasis, even around a stop word.
    LooseWord word = inAnyField(unescaped(pattern.replace('*', ' ')).strip());
    word.alsoFoundBy(fitting);
    return word;
  }

  private @Nullable Query value(String name, Word word) {
    if (word.read() instanceof TypedWord.Fuzzy fuzzy) {
      return fuzzy(fieldsOf(name), fuzzy);
    }
    if (word.typed().equals("*")) {
      return exists(name);
    }
    if (!(word.read() instanceof TypedWord.Plain)) {
      return fittingValues(fieldsOf(name), TypedWord.escaped(word.typed(), "*?"));
    }
    String text = unescaped(word.typed());
    if (name.equals(EXISTS)) {
      return exists(text);
    }
    Matcher comparison = COMPARISON.matcher(word.typed());
    if (comparison.matches()) {
      var bound = new Bound(unescaped(comparison.group(3)), !comparison.group(2).isEmpty());
      var open = new Bound(null, true);
      return comparison.group(1).equals(">") ? range(name, bound, open) : range(name, open, bound);
    }
    Fields fields = fieldsOf(name);
    return new LooseWord(
        context,
        text,
        fields,
        best(fields, text, each -> context.text().words(each, text, /* all= */ true, dates)));
  }

  private @Nullable Query fittingValues(Fields fields, String pattern) {
    Matcher prefix = PREFIX_AND_SIGNS.matcher(pattern);
    boolean isPrefix = prefix.matches();
    return embed(
        best(
            fields,
            pattern,
            each ->
                isPrefix && (each.type() == Mapping.Type.TEXT || prefix.group(2).isEmpty())
                    ? terms(each).prefix(unescaped(prefix.group(1)))
                    : terms(each).fitting(pattern)));
  }

  private @Nullable Query fuzzy(Fields fields, TypedWord.Fuzzy fuzzy) {
    return embed(best(fields, fuzzy.word(), each -> terms(each).near(fuzzy)));
  }

  private @Nullable Query phrase(@Nullable String name, String text, int slop) {
    if (EXISTS.equals(name)) {
      return exists(text);
    }
    Fields fields = fieldsOf(name);
    fields.checkHasWords(text, /* quoted= */ true);
    int bounded = Math.clamp(slop, 0, Context.MAX_SLOP);
    return embed(
        best(
            fields,
            text,
            each ->
                name == null && isNoDateThere(each, text)
                    ? Queries.NONE
                    : context.text().phrase(each, text, bounded, dates)));
  }

  private @Nullable Query range(@Nullable String name, Bound from, Bound to) {
    if (name != null) {
      context.ranges().checkWritten(name, from, to, dates, /* hasFormat= */ false);
    }
    return embed(
        best(
            fieldsOf(name),
            Objects.toString(from.value(), "") + Objects.toString(to.value(), ""),
            each -> ValueQueries.range(each, from.normalized(each), to.normalized(each), dates)));
  }

  private @Nullable Query exists(String name) {
    return embed(ValueQueries.exists(context, name));
  }

  private TypedTerms terms(Field field) {
    return new TypedTerms(context, field);
  }

  private Fields fieldsOf(@Nullable String name) {
    return name == null ? defaultFields : Fields.matching(context, List.of(name), Leniency.NONE);
  }

  private quillstone.model.search.@Nullable Query best(
      Fields fields, String text, Function<Field, quillstone.model.search.@Nullable Query> build) {
    return fields.best(tieBreaker, text.length(), build);
  }
}
