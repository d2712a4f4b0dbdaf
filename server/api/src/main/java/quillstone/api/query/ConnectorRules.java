package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.Query;

/**
 * Makes a rule of a search box's {@linkplain BoxTree#isSide side or chain} for one field. A side of
 * which nothing is indexed is refused: no distance can be measured from it, and to leave it out
 * would drop its connector.
 *
 * @param searched all the fields in which the chain is looked for
 */
record ConnectorRules(Context context, Fields searched, Field field) {
  /** A search thread's stack holds a few frames for each word of a match. */
  private static final int MAX_MATCH_WORDS = 256;

  static @Nullable Query query(Context context, Fields fields, float tieBreaker, BoxTree chain) {
    if (!fields.boosts().isEmpty()
        && fields.boosts().keySet().stream().noneMatch(ConnectorRules::isText)) {
      throw ApiException.badRequest("connectors need a text field");
    }
    return fields.best(
        tieBreaker,
        0,
        field ->
            isText(field)
                ? queryOf(field, new ConnectorRules(context, fields, field).rule(chain))
                : null);
  }

  private static Query queryOf(Field field, ProximityRule rule) {
    if (!ProximityRule.hasChain(rule)) {
      return ProximityRules.intervals(field, rule);
    }
    if (mostWords(rule) > MAX_MATCH_WORDS) {
      throw ApiException.badRequest(
          "connectors may join at most " + MAX_MATCH_WORDS + " words, not counting alternatives");
    }
    return ProximityRules.query(field, rule);
  }

  private static int mostWords(ProximityRule rule) {
    IntStream parts = ProximityRule.partsOf(rule).stream().mapToInt(ConnectorRules::mostWords);
    return switch (rule) {
      case ProximityRule.Word _ -> 1;
      case ProximityRule.AnyOf _ -> parts.max().orElse(0);
      default -> parts.sum();
    };
  }

  private static boolean isText(Field field) {
    return field.type() == Mapping.Type.TEXT;
  }

  private ProximityRule rule(BoxTree side) {
    context.expansion().countRule();
    return switch (side) {
      case BoxTree.Any(var alternatives) ->
          ProximityRules.anyOf(alternatives.stream().map(this::rule).toList());
      case BoxTree.Near(var sides, var connectors) ->
          new Chain(sides.stream().map(this::rule).toList(), connectors);
      default -> {
        var row = new Row();
        append(side, row);
        yield row.finish();
      }
    };
  }

  private void append(BoxTree side, Row row) {
    switch (side) {
      case BoxTree.Word word -> append(word.read(), row);
      case BoxTree.Phrase phrase -> row.addText(phrase.text());
      case BoxTree.OpenPhrase(var words) -> words.forEach(word -> append(word, row));
      case BoxTree.Signed(var parts) -> parts.forEach(part -> append(part, row));
      case BoxTree.Any _, BoxTree.Near _ -> row.add(rule(side));
      default -> throw new IllegalArgumentException(side + " has no place in a text");
    }
  }

  private void append(TypedWord word, Row row) {
    var terms = new TypedTerms(context, field);
    switch (word) {
      case TypedWord.Plain(String text) -> row.addText(TypedWord.unescaped(text));
      case TypedWord.Prefix(String typed) -> {
        String text = TypedWord.unescaped(typed);
        int open = terms.openFrom(text);
        row.addText(text.substring(0, open));
        row.add(terms.prefix(text.substring(open)));
      }
      case TypedWord.Fuzzy fuzzy -> row.add(terms.near(fuzzy));
      case TypedWord.Wildcard(String pattern, String orText) ->
          row.add(
              Queries.bestOf(
                  Stream.of(terms.fitting(pattern), phrase(orText))
                      .filter(Objects::nonNull)
                      .toList(),
                  0));
    }
  }

  private @Nullable Query phrase(String text) {
    context.expansion().count(1, text.length());
    return context.text().phrase(field, text, 0, context.dates());
  }

  /** Words that follow each other, with the places of the stop words between them. */
  private final class Row {
    private final List<ProximityRule> parts = new ArrayList<>();

    /** The plain words since the last that had an operator. An analyzer may take them together. */
    private final List<String> plain = new ArrayList<>();

    private int skipped;

    void addText(String text) {
      plain.add(text);
    }

    void add(@Nullable Query word) {
      if (word != null) {
        add(ProximityRules.of(field, word));
      }
    }

    void add(ProximityRule part) {
      endText();
      addPart(part);
    }

    ProximityRule finish() {
      String text = String.join(" ", plain);
      endText();
      if (!parts.isEmpty()) {
        return ProximityRules.near(parts, Order.ORDERED, 0);
      }
      // Where another field has the same text with its stop words, that one decides.
      if (searched.omits(field.path(), text)) {
        throw ApiException.badRequest(
            "[%s] does not index [%s], so no connector can measure from it: leave it out, or put it in quotes with the word beside it"
                .formatted(field.name(), text));
      }
      return ProximityRules.nothing(field);
    }

    private void endText() {
      String text = String.join(" ", plain);
      plain.clear();
      // The last of these tokens shows how many stop words the text ends with.
      List<Analyzers.Token> tokens =
          TextQueries.tokens(field, Analyzers.ofPhrases(field), text + " zzz", Integer.MAX_VALUE);
      skipped += tokens.isEmpty() ? 0 : tokens.getFirst().position();
      Query words = phrase(text);
      if (words != null) {
        addPart(ProximityRules.of(field, words));
        if (tokens.size() > 1) {
          skipped = Math.max(0, tokens.getLast().position() - tokens.get(tokens.size() - 2).end());
        }
      }
    }

    private void addPart(ProximityRule part) {
      parts.add(ProximityRules.after(parts.isEmpty() ? 0 : skipped, part));
      skipped = 0;
    }
  }
}
