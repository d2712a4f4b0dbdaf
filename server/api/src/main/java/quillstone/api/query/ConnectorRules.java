package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.query.ConnectorChain.Connector;
import quillstone.api.query.ConnectorChain.Either;
import quillstone.api.query.ConnectorChain.Joined;
import quillstone.api.query.ConnectorChain.Words;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Within;
import quillstone.model.search.Query;

/**
 * Makes intervals of a {@link ConnectorChain} for one field. A rule is null where its words are
 * left out, as stop words are.
 *
 * @param searched all the fields in which the chain is looked for
 */
record ConnectorRules(Context context, Fields searched, Field field) {
  /** A truncated word, or one with a wildcard between its letters. */
  private static final Pattern PATTERN =
      SearchBox.pattern("(?<!\\S)(?:(\\w++(?:[*?]++\\w++)++\\*?)|\\S*\\w\\*)(?!\\S)");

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
          return rule == null ? null : ProximityRules.intervals(field, rule);
        });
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
      return searched.mayOmit(text) ? null : ProximityRules.nothing(field);
    }
    return ProximityRules.near(parts, Order.ORDERED, 0);
  }

  private Query pattern(String word) {
    Matcher matcher = PATTERN.matcher(word);
    return matcher.matches() && matcher.group(1) != null
        ? ValueQueries.wildcard(field, TextQueries.normalize(field, word))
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
    Passage passage = connectors.getFirst().passage();
    return passage == null
        ? eachNearTheNext(parts, connectors)
        : new Within(together(parts, connectors), passage);
  }

  /**
   * In {@code a /5 b /5 c}, c is measured from any b that is near an a. Intervals within intervals
   * would try only the b that is nearest.
   */
  private static ProximityRule eachNearTheNext(
      List<ProximityRule> parts, List<Connector> connectors) {
    ProximityRule reached = parts.getFirst();
    for (int i = 1; i < connectors.size(); i++) {
      Connector by = connectors.get(i - 1);
      reached =
          new Filtered(
              parts.get(i),
              Relation.OVERLAPPING,
              new Widened(reached, by.ordered() ? 0 : by.distance(), by.distance()));
    }
    Connector last = connectors.getLast();
    Order order =
        last.ordered()
            ? Order.ORDERED
            : isLoose(reached) || isLoose(parts.getLast())
                ? Order.UNORDERED
                : Order.UNORDERED_NO_OVERLAP;
    return new Near(List.of(reached, parts.getLast()), order, last.distance() - 1);
  }

  /** Whether a match may have room for another operand between its own words. */
  private static boolean isLoose(ProximityRule rule) {
    return (rule instanceof Near near && near.maxGaps() > 0)
        || ProximityRule.partsOf(rule).stream().anyMatch(ConnectorRules::isLoose);
  }

  /** Each run of ordered connectors is one part of the whole. */
  private static ProximityRule together(List<ProximityRule> parts, List<Connector> connectors) {
    int gaps = connectors.getFirst().distance() - 1;
    var runs = new ArrayList<ProximityRule>();
    for (int start = 0, end = 1; end <= parts.size(); end++) {
      if (end == parts.size() || !connectors.get(end - 1).ordered()) {
        runs.add(ProximityRules.near(List.copyOf(parts.subList(start, end)), Order.ORDERED, gaps));
        start = end;
      }
    }
    return ProximityRules.near(runs, Order.UNORDERED, gaps);
  }
}
