package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.Query;

/** Reads the rules of an {@code intervals} query on one field. */
record IntervalRules(Context context, Field field) {
  /** Of the terms that a fuzzy word stands for. OpenSearch fails if more fit. */
  private static final int MAX_VARIANTS = 128;

  static Query parse(Context context, String name, Options options) {
    var _ = options.node("boost");
    String kind = options.onlyOtherKey("rule");
    Options rule = options.object(kind);
    return Fields.named(context, name, false)
        .each(
            field -> {
              ProximityRules.requirePositions(field);
              return ProximityRules.intervals(
                  field, new IntervalRules(context, field).rule(kind, rule));
            });
  }

  private ProximityRule rule(String place, JsonNode node) {
    Options wrapper = Options.of(place, node);
    String kind = wrapper.onlyOtherKey("rule");
    return rule(kind, wrapper.object(kind));
  }

  private ProximityRule rule(String kind, Options body) {
    context.expansion().countRule();
    ProximityRule rule =
        switch (kind) {
          case "match" ->
              filtered(body, near(body, context.text().rules(field, body.required("query"))));
          case "all_of" -> filtered(body, near(body, parts(body)));
          case "any_of" -> filtered(body, ProximityRules.anyOf(parts(body)));
          default -> ProximityRules.of(field, terms(kind, body));
        };
    body.finish();
    return rule;
  }

  private Query terms(String kind, Options body) {
    // A pattern stands for every term that fits.
    var _ = body.node("max_expansions");
    return switch (kind) {
      case "prefix" -> TextQueries.startingWith(field, body.required("prefix"));
      case "wildcard" -> TextQueries.wildcard(field, body.required("pattern"));
      case "regexp" -> RegularExpressions.typed(context, field, body.required("pattern"), body);
      case "fuzzy" ->
          TextQueries.fuzzy(
              field,
              body.required("term"),
              Fuzziness.of(body, "prefix_length", "transpositions", "max_expansions")
                  .withLimit(MAX_VARIANTS));
      default -> throw ApiException.malformed("unknown rule [" + kind + "] in [intervals]");
    };
  }

  private List<ProximityRule> parts(Options body) {
    if (body.nodes("intervals").isEmpty()) {
      throw ApiException.malformed(body.describe("intervals") + " needs at least one rule");
    }
    return body.nodes("intervals").stream().map(node -> rule("intervals", node)).toList();
  }

  private ProximityRule near(Options body, List<ProximityRule> parts) {
    int gaps = (int) body.number("max_gaps", -1, -1, Integer.MAX_VALUE);
    if (body.text("ordered") != null && body.text("mode") != null) {
      throw ApiException.malformed("[" + body.name() + "] takes [ordered] or [mode], not both");
    }
    String mode = body.choice("mode", "unordered", "ordered", "unordered_no_overlap");
    Order order =
        body.flag("ordered", false) ? Order.ORDERED : Order.valueOf(mode.toUpperCase(Locale.ROOT));
    if (parts.isEmpty() && context.dropped().isInExclusion()) {
      context
          .dropped()
          .unfit(
              "excludes by a rule of [intervals] of which [%s] indexes no word"
                  .formatted(field.name()));
    }
    return parts.isEmpty()
        ? ProximityRules.nothing(field)
        : ProximityRules.near(parts, order, gaps < 0 ? ProximityRule.ANY_GAPS : gaps);
  }

  private ProximityRule filtered(Options body, ProximityRule rule) {
    if (body.node("filter") == null) {
      return rule;
    }
    Options filter = body.object("filter");
    String name = filter.onlyOtherKey("relation");
    for (Relation relation : Relation.values()) {
      if (relation.name().toLowerCase(Locale.ROOT).equals(name)) {
        Supplier<ProximityRule> other = () -> rule(name, filter.requiredNode(name));
        return new Filtered(
            rule, relation, relation.excludes() ? context.dropped().excluding(other) : other.get());
      }
    }
    throw ApiException.malformed("unknown or unsupported filter [" + name + "] in [intervals]");
  }
}
