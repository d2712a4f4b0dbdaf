package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.QueryParser;
import quillstone.http.ApiException;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Value;

/**
 * A search's {@code collapse}.
 *
 * @param hidden whether the mapping's {@code _source.excludes} hides values of the field
 */
record Grouping(Mapping.Field field, boolean hidden, List<InnerHits> innerHits) {
  private static final int MAX_INNER_HITS = 4;

  /** Null if the body has none. The page shows so many groups. */
  static @Nullable Grouping parse(Mapping mapping, QueryParser queries, Options body, int groups) {
    if (body.node("collapse") == null) {
      return null;
    }
    Options options = body.object("collapse");
    String name = options.required("field");
    Mapping.Field field = mapping.field(name);
    if (field == null
        || !field.name().equals(name)
        || !List.of(Mapping.Type.KEYWORD, Mapping.Type.LONG, Mapping.Type.DOUBLE)
            .contains(field.type())) {
      throw ApiException.badRequest(
          "[collapse] needs a keyword or number field by its own name, not [" + name + "]");
    }
    List<JsonNode> nodes = options.nodes("inner_hits");
    if (nodes.size() > MAX_INNER_HITS) {
      throw ApiException.badRequest("[collapse] may have " + MAX_INNER_HITS + " [inner_hits]");
    }
    // One search finds the inner hits of all groups.
    var _ = options.count("max_concurrent_group_searches", 0, Integer.MAX_VALUE);
    options.finish();
    List<InnerHits> inner =
        nodes.stream()
            .map(
                node ->
                    InnerHits.parse(mapping, queries, name, Options.of("inner_hits", node), groups))
            .toList();
    if (inner.stream().map(InnerHits::name).distinct().count() < inner.size()) {
      throw ApiException.badRequest("each of the [inner_hits] needs a [name] of its own");
    }
    return new Grouping(field, hides(mapping, field), inner);
  }

  private static boolean hides(Mapping mapping, Mapping.Field field) {
    List<String> hidden = mapping.rules().hidden();
    return !hidden.isEmpty()
        && mapping.fieldsByPath(field::equals).keySet().stream()
            .anyMatch(
                path ->
                    hidden.stream()
                        .anyMatch(it -> Glob.matches(it, path) || Glob.matches(it + ".*", path)));
  }

  /** In any other order, a later page would show a group again by its later hits. */
  void requirePageable(Sorting sorting, boolean scrolls) {
    boolean byGroup =
        sorting.keys().size() == 1 && sorting.keys().getFirst().name().equals(field.name());
    if (scrolls || (sorting.after() != null && !byGroup)) {
      throw ApiException.badRequest(
          "[collapse] takes no [scroll], and [search_after] only if its field is the whole [sort]");
    }
  }

  /** The documents of these groups. */
  Query members(List<Value> groups) {
    var texts = new ArrayList<String>();
    var numbers = new TreeSet<Long>();
    var any = new ArrayList<Query>();
    for (Value group : groups) {
      switch (group) {
        case Value.Text(String text) -> texts.add(text);
        case Value.Numeric(long number) -> numbers.add(number);
        case Value.Missing _, Value.Score _ ->
            any.add(
                new Query.Bool(
                    List.of(),
                    List.of(),
                    List.of(new Query.MatchAll()),
                    List.of(new Query.Exists(field.name())),
                    0));
      }
    }
    if (!texts.isEmpty()) {
      any.add(new Query.Terms(field.name(), texts));
    }
    if (!numbers.isEmpty()) {
      any.add(new Query.Ranges(field.name(), List.copyOf(numbers), List.copyOf(numbers)));
    }
    return any.size() == 1
        ? any.getFirst()
        : new Query.Bool(List.of(), any, List.of(), List.of(), 0);
  }

  /** Writes the {@code fields} of a hit that has no others. */
  void writeValue(JsonGenerator json, Value group) throws IOException {
    if (hidden || group instanceof Value.Missing) {
      return;
    }
    json.writeObjectFieldStart("fields");
    json.writeArrayFieldStart(field.name());
    HitFields.writeValue(json, field.type(), DateFormat.DEFAULT, group);
    json.writeEndArray();
    json.writeEndObject();
  }
}
