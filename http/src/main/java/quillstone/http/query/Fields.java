package quillstone.http.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.http.server.ApiException;
import quillstone.model.schema.Glob;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/**
 * The fields that one clause searches, with their boosts. Fields that the mapping lacks are left
 * out, and so match nothing.
 *
 * @param lenient whether a value that does not fit a field matches nothing there, rather than fail
 */
record Fields(Map<Field, Float> boosts, boolean lenient) {
  /** The document's id, which queries may treat as a keyword. */
  static final Field ID = Field.of("_id", Mapping.Type.KEYWORD);

  /** The field with exactly this name. */
  static Fields named(Mapping mapping, String name, boolean lenient) {
    Field field = lookUp(mapping, name);
    return new Fields(field == null ? Map.of() : Map.of(field, 1f), lenient);
  }

  /** Reads names such as {@code title^2} and {@code body*}. */
  static Fields matching(Mapping mapping, List<String> specs, boolean lenient) {
    var boosts = new LinkedHashMap<Field, Float>();
    for (String spec : specs) {
      int caret = spec.indexOf('^');
      String pattern = caret < 0 ? spec : spec.substring(0, caret);
      float boost = caret < 0 ? 1 : boostOf(spec.substring(caret + 1));
      for (Field field : expand(mapping, pattern)) {
        boosts.merge(field, boost, (a, b) -> a * b);
      }
    }
    return new Fields(boosts, lenient);
  }

  /** Each field's sub-field with this suffix where it has one, as for quoted text. */
  Fields withSuffix(Mapping mapping, String suffix) {
    var suffixed = new LinkedHashMap<Field, Float>();
    boosts.forEach(
        (field, boost) -> {
          Field exact = mapping.field(field.name() + suffix);
          suffixed.putIfAbsent(exact == null ? field : exact, boost);
        });
    return new Fields(suffixed, lenient);
  }

  /**
   * The best of each field's query.
   *
   * @param build gives null where the text has no terms
   * @return null if every field's query was null
   */
  @Nullable Query best(float tieBreaker, Function<Field, ? extends @Nullable Query> build) {
    if (boosts.isEmpty()) {
      return Queries.NONE;
    }
    var clauses = new ArrayList<Query>(boosts.size());
    for (var entry : boosts.entrySet()) {
      Query query = attempt(entry.getKey(), build);
      if (query != null) {
        clauses.add(Queries.boosted(query, entry.getValue()));
      }
    }
    return clauses.isEmpty() ? null : Queries.bestOf(clauses, tieBreaker);
  }

  /** As {@link #best}, where there is always a query. */
  Query each(Function<Field, Query> build) {
    Query query = best(0, build);
    return query == null ? Queries.NONE : query;
  }

  private @Nullable Query attempt(Field field, Function<Field, ? extends @Nullable Query> build) {
    try {
      return build.apply(field);
    } catch (InvalidValueException e) {
      if (lenient) {
        return Queries.NONE;
      }
      throw new ApiException(
          400,
          "query_shard_exception",
          "cannot query field [" + field.name() + "]: " + e.getMessage());
    }
  }

  private static List<Field> expand(Mapping mapping, String pattern) {
    if (pattern.contains("*")) {
      return mapping.fields().stream().filter(f -> Glob.matches(pattern, f.name())).toList();
    }
    Field field = lookUp(mapping, pattern);
    return field == null ? List.of() : List.of(field);
  }

  private static @Nullable Field lookUp(Mapping mapping, String name) {
    if (name.equals(ID.name())) {
      return ID;
    }
    if (name.isEmpty() || name.startsWith("_")) {
      throw ApiException.badRequest("queries on field [" + name + "] are not supported");
    }
    return mapping.field(name);
  }

  private static float boostOf(String text) {
    if (!text.matches("\\d{1,6}(\\.\\d*)?|\\.\\d+")) {
      throw ApiException.badRequest(
          "a field's boost must be a number below " + Queries.MAX_BOOST + ", not [" + text + "]");
    }
    return Float.parseFloat(text);
  }
}
