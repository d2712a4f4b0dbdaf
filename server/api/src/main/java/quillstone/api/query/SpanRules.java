package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;

/** Reads one span query, with the others in it. */
final class SpanRules {
  private final Context context;
  private final ValueClauses values;

  /** The field that its clauses have named so far. */
  private @Nullable String name;

  private SpanRules(Context context) {
    this.context = context;
    values = new ValueClauses(context);
  }

  static Query parse(Context context, String type, Options body) {
    var reader = new SpanRules(context);
    Options options = reader.optionsOf(type, body);
    ProximityRule rule = reader.rule(type, options);
    Fields fields = Fields.named(context, Objects.requireNonNull(reader.name), false);
    return QueryParser.finished(options, fields.each(field -> ProximityRules.spans(field, rule)));
  }

  private Options optionsOf(String type, Options body) {
    return type.equals("span_term") ? ofField(body, "value") : body;
  }

  /** Reads {@code {field: value}} or {@code {field: {mainKey: value, ...}}}. */
  private Options ofField(Options body, String mainKey) {
    String field = body.onlyOtherKey("field");
    if (name != null && !name.equals(field)) {
      throw ApiException.badRequest(
          "the clauses of a span query must have one field, not [%s] and [%s]"
              .formatted(name, field));
    }
    name = field;
    return Options.ofShorthand(body.name(), body.requiredNode(field), mainKey);
  }

  private ProximityRule inner(Options body, String key) {
    return inner(key, body.requiredNode(key));
  }

  private ProximityRule inner(String place, JsonNode node) {
    Options wrapper = Options.of(place, node);
    String type = wrapper.onlyOtherKey("span query");
    Options options = optionsOf(type, wrapper.object(type));
    ProximityRule rule = rule(type, options);
    finishUnboosted(options);
    return rule;
  }

  private static void finishUnboosted(Options options) {
    if (options.real("boost", 1, Queries.MAX_BOOST) != 1) {
      throw ApiException.malformed("only the outermost span query may have a [boost]");
    }
    options.finish();
  }

  private ProximityRule rule(String type, Options body) {
    context.expansion().countRule();
    return switch (type) {
      case "span_term" -> word(values::term, body);
      case "span_multi" -> multi(Options.of("match", body.requiredNode("match")));
      case "span_near" -> near(body);
      case "span_or" ->
          ProximityRules.anyOf(clauses(body).stream().map(node -> inner("clauses", node)).toList());
      case "span_first" -> {
        var _ = body.required("end");
        yield new First(inner(body, "match"), body.count("end", 0, Integer.MAX_VALUE));
      }
      case "span_not" -> not(body);
      case "span_containing" ->
          new Filtered(inner(body, "big"), Relation.CONTAINING, inner(body, "little"));
      case "span_within" ->
          new Filtered(inner(body, "little"), Relation.CONTAINED_BY, inner(body, "big"));
      default -> throw ApiException.malformed("[" + type + "] is not a supported span query");
    };
  }

  private ProximityRule multi(Options wrapper) {
    String type = wrapper.onlyOtherKey("query type");
    BiFunction<String, Options, Query> build =
        switch (type) {
          case "prefix" -> values::prefix;
          case "wildcard" -> values::wildcard;
          case "regexp" -> values::regexp;
          case "fuzzy" -> values::fuzzy;
          case "range" -> values::range;
          default ->
              throw ApiException.malformed(
                  "[span_multi] takes [prefix], [wildcard], [regexp], [fuzzy] or [range], not ["
                      + type
                      + "]");
        };
    Options options = ofField(wrapper.object(type), "value");
    ProximityRule rule = word(build, options);
    finishUnboosted(options);
    return rule;
  }

  private ProximityRule word(BiFunction<String, Options, Query> build, Options options) {
    Query terms = build.apply(Objects.requireNonNull(name), options);
    Field field = context.mapping().field(name);
    return field == null ? new Word(terms) : ProximityRules.of(field, terms);
  }

  private static List<JsonNode> clauses(Options body) {
    if (body.nodes("clauses").isEmpty()) {
      throw ApiException.malformed(body.describe("clauses") + " needs at least one span query");
    }
    return body.nodes("clauses");
  }

  private ProximityRule near(Options body) {
    boolean ordered = body.flag("in_order", true);
    var parts = new ArrayList<ProximityRule>();
    for (JsonNode node : clauses(body)) {
      if (node.size() != 1 || !node.has("span_gap")) {
        parts.add(inner("clauses", node));
      } else if (ordered && !parts.isEmpty()) {
        parts.add(
            beforeGap(
                parts.removeLast(),
                ofField(Options.of("span_gap", node.path("span_gap")), "width")));
      } else {
        throw ApiException.badRequest(
            "[span_gap] must follow a clause of a [span_near] that is [in_order]");
      }
    }
    int slop = (int) body.number("slop", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return ProximityRules.near(parts, ordered ? Order.ORDERED : Order.UNORDERED, slop);
  }

  private static ProximityRule beforeGap(ProximityRule part, Options gap) {
    int width = gap.count("width", 0, Context.MAX_SLOP);
    gap.finish();
    return part instanceof Widened(ProximityRule rule, _, int earlier)
        ? new Widened(rule, 0, Math.min(Context.MAX_SLOP, earlier + width))
        : new Widened(part, 0, width);
  }

  private ProximityRule not(Options body) {
    if (body.text("dist") != null && (body.text("pre") != null || body.text("post") != null)) {
      throw ApiException.malformed("[span_not] takes [dist], or [pre] and [post], not both");
    }
    int distance = body.count("dist", 0, Context.MAX_SLOP);
    return new Filtered(
        inner(body, "include"),
        Relation.NOT_OVERLAPPING,
        new Widened(
            inner(body, "exclude"),
            body.count("post", distance, Context.MAX_SLOP),
            body.count("pre", distance, Context.MAX_SLOP)));
  }
}
