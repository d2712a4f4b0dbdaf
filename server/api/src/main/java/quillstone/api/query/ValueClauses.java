package quillstone.api.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.api.input.Options;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/** The options of {@code term}, {@code terms}, {@code prefix}, {@code wildcard}, {@code range}. */
record ValueClauses(Context context) {
  private static final Pattern SIGN = Pattern.compile("\\p{Punct}");
  private static final Pattern WILDCARD_PIECE = Pattern.compile("(?s)\\\\?(.)");

  Query term(String name, Options options) {
    String value = options.required("value");
    checkExcluded(name, List.of(value));
    return inAnyCase(
        name, options, literal(value), field -> ValueQueries.term(field, value, context.dates()));
  }

  Query prefix(String name, Options options) {
    String value = options.required("value");
    return inAnyCase(
        name,
        options,
        () -> literal(value).get() + ".*",
        field -> ValueQueries.prefix(field, value));
  }

  Query wildcard(String name, Options options) {
    String value = options.required(options.node("wildcard") == null ? "value" : "wildcard");
    return inAnyCase(
        name, options, () -> regexpOf(value), field -> ValueQueries.wildcard(field, value));
  }

  Query regexp(String name, Options options) {
    String value = options.required("value");
    List.of("flags", "flags_value", "case_insensitive", "max_determinized_states")
        .forEach(options::node);
    return field(name).each(field -> RegularExpressions.query(context, field, value, options));
  }

  Query fuzzy(String name, Options options) {
    String value = options.required("value");
    var fuzziness = Fuzziness.of(options, "prefix_length", "transpositions", "max_expansions");
    return field(name).each(field -> fuzziness.near(field, Analyzers.exactForm(field, value)));
  }

  Query terms(Options body) {
    var _ = body.node("boost");
    String name = body.onlyOtherKey("field");
    if (!body.requiredNode(name).isArray()) {
      throw ApiException.malformed("[terms] takes an array of values: look-ups are not supported");
    }
    List<String> values = body.texts(name);
    checkExcluded(name, values);
    return field(name).each(field -> ValueQueries.terms(field, values, context));
  }

  Query range(String name, Options options) {
    Bound from = bound(options, "gt", "from", "include_lower");
    Bound to = bound(options, "lt", "to", "include_upper");
    var _ = options.choice("relation", "intersects");
    var dates =
        DateMath.of(
            DateMath.format(options.text("format"), null),
            options.text("time_zone"),
            context.dates().nowMillis());
    if (from.value() == null && to.value() == null) {
      return ValueQueries.exists(context, name);
    }
    context.ranges().checkWritten(name, from, to, dates, options.text("format") != null);
    return field(name).each(field -> ValueQueries.range(field, from, to, dates));
  }

  private void checkExcluded(String name, List<String> values) {
    if (context.dropped().isStrict() && context.dropped().isInExclusion()) {
      values.stream()
          .max(Comparator.comparingInt(String::length))
          .ifPresent(field(name)::checkIsIndexed);
    }
  }

  private Fields field(String name) {
    return Fields.named(context, name, false);
  }

  /** With {@code case_insensitive}, the clause is that regular expression. */
  private Query inAnyCase(
      String name, Options options, Supplier<String> regexp, Function<Field, Query> exactly) {
    boolean anyCase = options.flag("case_insensitive", false);
    return field(name)
        .each(
            field ->
                anyCase && field.type().isTextual()
                    ? RegularExpressions.query(context, field, regexp.get(), options)
                    : exactly.apply(field));
  }

  private static Supplier<String> literal(String text) {
    return () -> SIGN.matcher(text).replaceAll("\\\\$0");
  }

  private static String regexpOf(String wildcard) {
    return WILDCARD_PIECE
        .matcher(wildcard)
        .replaceAll(
            piece ->
                switch (piece.group()) {
                  case "*" -> ".*";
                  case "?" -> ".";
                  default -> Matcher.quoteReplacement(literal(piece.group(1)).get());
                });
  }

  private static Bound bound(Options options, String strict, String plain, String includeFlag) {
    var given = new ArrayList<Bound>(3);
    given.add(new Bound(options.text(strict), false));
    given.add(new Bound(options.text(strict + "e"), true));
    given.add(new Bound(options.text(plain), options.flag(includeFlag, true)));
    given.removeIf(bound -> bound.value() == null);
    if (given.size() > 1) {
      throw ApiException.malformed(
          "[range] takes only one of [%s], [%se] and [%s]".formatted(strict, strict, plain));
    }
    Bound bound = given.isEmpty() ? new Bound(null, true) : given.getFirst();
    if (!given.isEmpty() && options.flag(includeFlag, bound.included()) != bound.included()) {
      throw ApiException.malformed(
          "[%s] of [range] contradicts [%s%s]: it goes with [%s]"
              .formatted(includeFlag, strict, bound.included() ? "e" : "", plain));
    }
    return bound;
  }
}
