package quillstone.api.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.http.Values;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.WordPattern;

/**
 * How a text is looked for in some fields, by {@code multi_match} and the clauses that are cases of
 * it.
 *
 * @param all whether a hit needs every word
 * @param fuzziness null for exact terms
 * @param endings the most terms that the last word of a phrase may stand for
 * @param ifNoTerms what a field gives in which the text has none; null to leave that field out
 */
record MatchMode(
    TextQueries texts,
    DateMath dates,
    Type type,
    float tieBreaker,
    boolean all,
    @Nullable String minimum,
    int slop,
    @Nullable Fuzziness fuzziness,
    int endings,
    @Nullable Query ifNoTerms) {

  enum Type {
    BEST_FIELDS,
    MOST_FIELDS,
    CROSS_FIELDS,
    PHRASE,
    PHRASE_PREFIX,
    BOOL_PREFIX;

    private static final String[] NAMES =
        List.of(values()).stream().map(Type::spelled).toArray(String[]::new);

    static Type of(Values options) {
      return values()[List.of(NAMES).indexOf(options.choice("type", NAMES))];
    }

    String spelled() {
      return name().toLowerCase(Locale.ROOT);
    }

    float tieBreaker(Values options) {
      return options.real("tie_breaker", this == MOST_FIELDS || this == BOOL_PREFIX ? 1 : 0, 1);
    }

    boolean isPhrase() {
      return this == PHRASE || this == PHRASE_PREFIX;
    }

    boolean takesFuzziness() {
      return this == BEST_FIELDS || this == MOST_FIELDS || this == BOOL_PREFIX;
    }
  }

  /** Null if every field was left out. */
  @Nullable Query search(Fields fields, String text) {
    return type == Type.CROSS_FIELDS && fields.boosts().size() > 1
        ? acrossFields(fields, text)
        : fields.best(tieBreaker, text.length(), field -> inField(field, text));
  }

  private @Nullable Query inField(Field field, String text) {
    Query query =
        switch (type) {
          case BEST_FIELDS, MOST_FIELDS, CROSS_FIELDS, BOOL_PREFIX -> words(field, text);
          case PHRASE -> texts.phrase(field, text, slop, dates);
          case PHRASE_PREFIX -> openPhrase(field, text);
        };
    return query == null ? ifNoTerms : query;
  }

  private @Nullable Query words(Field field, String text) {
    Fuzziness given = fuzziness;
    if (given != null) {
      Fuzziness.requireTerms(field);
    }
    boolean isOpen = type == Type.BOOL_PREFIX;
    if (field.type() != Mapping.Type.TEXT) {
      Query value =
          isOpen && field.type().isTextual()
              ? ValueQueries.prefix(field, text)
              : ValueQueries.term(field, text, dates);
      return given != null && value instanceof Query.ConstantScore(Query.Term term)
          ? given.near(field, term.text())
          : value;
    }
    UnaryOperator<Query> open =
        last ->
            last instanceof Query.Term term
                ? ValueQueries.prefix(field, term.text())
                : opened(last);
    Query words =
        texts.matching(
            field,
            text,
            all,
            word -> given == null ? new Query.Term(field.name(), word) : given.near(field, word),
            isOpen ? open : null);
    return words == null ? null : Queries.withMinimum(words, minimum);
  }

  private @Nullable Query openPhrase(Field field, String text) {
    if (field.type() != Mapping.Type.TEXT) {
      throw new InvalidValueException("a phrase with a prefix needs a text field");
    }
    return texts.textPhrase(field, text, slop, this::opened);
  }

  private Query opened(Query leaf) {
    return switch (leaf) {
      case Query.Term(String field, String start) ->
          new Query.Draft(new QueryDraft.Variants(WordPattern.prefix(field, start, endings)));
      case Query.Phrase phrase ->
          new Query.Draft(
              new QueryDraft.OpenPhrase(
                  phrase, WordPattern.prefix(phrase.field(), phrase.terms().getLast(), endings)));
      default -> leaf;
    };
  }

  /** Text fields that cut the text alike count as one, in which each word may be in any. */
  private @Nullable Query acrossFields(Fields fields, String text) {
    var groups = new LinkedHashMap<Object, Map<Field, Float>>();
    fields
        .boosts()
        .forEach(
            (field, boost) -> {
              Object key = field.type() == Mapping.Type.TEXT ? Analyzers.ofQueries(field) : field;
              groups.computeIfAbsent(key, _ -> new LinkedHashMap<>()).put(field, boost);
            });
    var clauses = new ArrayList<@Nullable Query>();
    for (Map<Field, Float> group : groups.values()) {
      clauses.add(
          group.size() == 1
              ? search(fields.part(group), text)
              : blended(fields.expansion(), group, text));
    }
    List<Query> made = clauses.stream().filter(Objects::nonNull).toList();
    return made.isEmpty() ? null : Queries.bestOf(made, tieBreaker);
  }

  private @Nullable Query blended(FieldExpansion expansion, Map<Field, Float> group, String text) {
    expansion.count(group.size(), text.length());
    Field model = Collections.min(group.keySet(), Comparator.comparing(Field::distinctTerms));
    Query inOne = inField(model, text);
    return inOne == null ? null : mapLeaves(inOne, leaf -> inEach(expansion, group, leaf));
  }

  private Query inEach(FieldExpansion expansion, Map<Field, Float> group, Query leaf) {
    expansion.count(group.size(), 0);
    if (leaf instanceof Query.Term(_, String word)) {
      List<Query.Term> terms =
          group.keySet().stream().map(field -> new Query.Term(field.name(), word)).toList();
      return new Query.Draft(
          new QueryDraft.AcrossFields(terms, List.copyOf(group.values()), tieBreaker));
    }
    if (!(leaf instanceof Query.Phrase(_, List<String> terms, List<Integer> positions, _))) {
      return leaf;
    }
    var reading = new TermGraph.Reading(terms, positions);
    var phrases = new ArrayList<Query>();
    group.forEach(
        (field, boost) ->
            phrases.add(
                Queries.boosted(
                    field.distinctTerms()
                        ? Queries.joined(reading.words(field.name()), /* all= */ true)
                        : reading.phrase(field.name(), 0),
                    boost)));
    return Queries.bestOf(phrases, tieBreaker);
  }

  /** For what {@link TextQueries} makes of one field. */
  private static Query mapLeaves(Query query, UnaryOperator<Query> change) {
    return switch (query) {
      case Query.Bool bool ->
          new Query.Bool(
              mapAll(bool.must(), change),
              mapAll(bool.should(), change),
              bool.filter(),
              bool.mustNot(),
              bool.minimumShouldMatch());
      case Query.DisMax best -> new Query.DisMax(mapAll(best.clauses(), change), best.tieBreaker());
      default -> change.apply(query);
    };
  }

  private static List<Query> mapAll(List<Query> clauses, UnaryOperator<Query> change) {
    return clauses.stream().map(clause -> mapLeaves(clause, change)).toList();
  }
}
