package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.Query;

/**
 * Makes a rule of a {@link ConnectorChain} for one field. A rule is null where its words are left
 * out, as stop words are.
 *
 * @param searched all the fields in which the chain is looked for
 */
record ConnectorRules(Context context, Fields searched, Field field) {
  /** A truncated word, or one with a wildcard between its letters. */
  private static final Pattern PATTERN =
      SearchBox.pattern("(?<!\\S)(?:(\\w++(?:[*?]++\\w++)++\\*?)|\\S*\\w\\*)(?!\\S)");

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
        field -> {
          ProximityRule rule =
              isText(field) ? new ConnectorRules(context, fields, field).rule(chain) : null;
          return rule == null ? null : queryOf(field, rule);
        });
  }

  private static Query queryOf(Field field, ProximityRule rule) {
    if (!ProximityRule.hasChain(rule)) {
      return ProximityRules.intervals(field, rule);
    }
    if (mostWords(rule) > MAX_MATCH_WORDS) {
      throw ApiException.badRequest(
          "connectors may join at most " + MAX_MATCH_WORDS + " words, not counting alternatives");
    }
    return new Query.Proximity(field.name(), rule, /* spans= */ false, 0);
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

  private @Nullable ProximityRule rule(ConnectorChain chain) {
    context.expansion().countRule();
    return switch (chain) {
      case Words(String text) -> words(text);
      case Either(List<ConnectorChain> alternatives) -> {
        List<ProximityRule> rules =
            alternatives.stream().map(this::rule).filter(Objects::nonNull).toList();
        yield rules.isEmpty() ? null : ProximityRules.anyOf(rules);
      }
      case Joined joined -> joined(joined);
    };
  }

  private @Nullable ProximityRule words(String text) {
    context.expansion().count(1, text.length());
    var parts = new ArrayList<ProximityRule>();
    int skipped = 0;
    String[] pieces = PATTERN.splitWithDelimiters(text, -1);
    for (int i = 0; i < pieces.length; i++) {
      String piece = pieces[i];
      boolean isPlain = i % 2 == 0;
      Query words =
          isPlain ? context.text().phrase(field, piece, 0, context.dates()) : pattern(piece);
      // The last of these tokens shows how many stop words the piece ends with.
      List<Analyzers.Token> tokens =
          TextQueries.tokens(
              field,
              Analyzers.ofPhrases(field),
              (isPlain ? piece : "") + " zzz",
              Integer.MAX_VALUE);
      skipped += tokens.isEmpty() ? 0 : tokens.getFirst().position();
      if (words != null) {
        parts.add(
            ProximityRules.after(parts.isEmpty() ? 0 : skipped, ProximityRules.of(field, words)));
        skipped =
            tokens.size() < 2
                ? 0
                : Math.max(0, tokens.getLast().position() - tokens.get(tokens.size() - 2).end());
      }
    }
    if (parts.isEmpty()) {
      // Where another field has the same text with its stop words, that one decides.
      return searched.omits(field.path(), text) ? null : ProximityRules.nothing(field);
    }
    return ProximityRules.near(parts, Order.ORDERED, 0);
  }

  private Query pattern(String word) {
    Matcher matcher = PATTERN.matcher(word);
    return matcher.matches() && matcher.group(1) != null
        ? TextQueries.wildcard(field, word)
        : context.text().typedPrefix(field, word.substring(0, word.length() - 1));
  }

  private @Nullable ProximityRule joined(Joined joined) {
    var parts = new ArrayList<ProximityRule>();
    var connectors = new ArrayList<Connector>();
    for (int i = 0; i < joined.operands().size(); i++) {
      ProximityRule part = rule(joined.operands().get(i));
      if (part != null) {
        if (!parts.isEmpty()) {
          connectors.add(joined.connectors().get(i - 1));
        }
        parts.add(part);
      }
    }
    if (connectors.isEmpty()) {
      return parts.isEmpty() ? null : parts.getFirst();
    }
    return new Chain(parts, connectors);
  }
}
