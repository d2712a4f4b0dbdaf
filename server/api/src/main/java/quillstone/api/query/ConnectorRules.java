package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.ConnectorChain.Either;
import quillstone.api.query.ConnectorChain.Joined;
import quillstone.api.query.ConnectorChain.Words;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.Query;

/**
 * Makes a rule of a {@link ConnectorChain} for one field. A side of which nothing is indexed is
 * refused: no distance can be measured from it, and to leave it out would drop its connector.
 *
 * @param searched all the fields in which the chain is looked for
 */
record ConnectorRules(Context context, Fields searched, Field field) {
  /** A search thread's stack holds a few frames for each word of a match. */
  private static final int MAX_MATCH_WORDS = 256;

  static @Nullable Query query(
      Context context, Fields fields, float tieBreaker, ConnectorChain chain) {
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

  private ProximityRule rule(ConnectorChain chain) {
    context.expansion().countRule();
    return switch (chain) {
      case Words(List<TypedWord> words) -> words(words);
      case Either(var alternatives) ->
          ProximityRules.anyOf(alternatives.stream().map(this::rule).toList());
      case Joined(var operands, var connectors) ->
          new Chain(operands.stream().map(this::rule).toList(), connectors);
    };
  }

  private ProximityRule words(List<TypedWord> words) {
    var row = new Row();
    for (TypedWord word : words) {
      switch (word) {
        case TypedWord.Plain(String text) -> row.addText(SearchBox.unescaped(text));
        case TypedWord.Prefix(String typed) -> {
          String text = SearchBox.unescaped(typed);
          int last = Analyzers.lastWordStart(field, text);
          row.addText(text.substring(0, last));
          row.add(context.text().typedPrefix(field, text.substring(last)));
        }
        case TypedWord.Fuzzy(String typed, String number) -> {
          String text = SearchBox.unescaped(typed);
          Fuzziness usual = Fuzziness.AUTOMATIC;
          row.add(
              usual
                  .withEdits(usual.editsTyped(text, number))
                  .nearTyped(context.text(), field, text));
        }
        case TypedWord.Wildcard(String pattern, String orText) ->
            row.add(
                Queries.bestOf(
                    Stream.of(context.text().typedPattern(field, pattern), phrase(orText))
                        .filter(Objects::nonNull)
                        .toList(),
                    0));
      }
    }
    return row.finish();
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

    void add(Query word) {
      endText();
      addPart(word);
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
        addPart(words);
        if (tokens.size() > 1) {
          skipped = Math.max(0, tokens.getLast().position() - tokens.get(tokens.size() - 2).end());
        }
      }
    }

    private void addPart(Query words) {
      parts.add(
          ProximityRules.after(parts.isEmpty() ? 0 : skipped, ProximityRules.of(field, words)));
      skipped = 0;
    }
  }
}
