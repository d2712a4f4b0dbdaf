package quillstone.api.mapping;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.query.AliasFilters;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Mapping;

/**
 * Tells which of an index's aliases have a filter that may read a new field. It may name too many.
 * Thread-safe.
 */
final class FilterReach {
  /** The clauses that take patterns of fields, or read all by default. */
  private static final Pattern WIDE = Pattern.compile("multi_match|query_string|search_box|exists");

  /**
   * One alias's filter.
   *
   * @param text without the backslashes that may break up a name
   * @param readsUnnamed whether it may read fields that it does not spell out
   */
  private record Filter(String name, Alias alias, String text, boolean readsUnnamed) {}

  private final Mapping mapping;
  private final Map<String, Alias> aliases;
  private @Nullable List<Filter> filters;

  FilterReach(Mapping mapping, Map<String, Alias> aliases) {
    this.mapping = mapping;
    this.aliases = aliases;
  }

  /** For a path that the mapping lacks. */
  Map<String, Alias> readersOf(String path) {
    if (filters().isEmpty()) {
      return Map.of();
    }
    String name =
        unescaped(new String(JsonStringEncoder.getInstance().quoteAsString(outermostNew(path))));
    return filters().stream()
        .filter(filter -> filter.readsUnnamed() || filter.text().contains(name))
        .collect(toMap(Filter::name, Filter::alias));
  }

  /** The first object around the path that has no field yet, or else the path. */
  private String outermostNew(String path) {
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      String within = path.substring(0, dot + 1);
      if (mapping.fields().stream().noneMatch(field -> field.name().startsWith(within))) {
        return path.substring(0, dot);
      }
    }
    return path;
  }

  private synchronized List<Filter> filters() {
    if (filters == null) {
      Mapping wider = aliases.values().stream().anyMatch(FilterReach::isWide) ? wider() : null;
      filters =
          aliases.entrySet().stream()
              .filter(each -> !each.getValue().filter().isEmpty())
              .map(each -> filterOf(each.getKey(), each.getValue(), wider))
              .toList();
    }
    return filters;
  }

  private Filter filterOf(String name, Alias alias, @Nullable Mapping wider) {
    String json = alias.filter();
    boolean readsUnnamed =
        isWide(alias)
            && (json.contains("*")
                || json.contains("\\u")
                || wider == null
                || !AliasFilters.readsAlike(mapping, wider, json));
    return new Filter(name, alias, unescaped(json), readsUnnamed);
  }

  /** With one more field, which no filter names. Null if there is no room for that. */
  private @Nullable Mapping wider() {
    ObjectNode addition = JsonNodeFactory.instance.objectNode();
    addition.withObject("/properties/a field that no filter names").put("type", "keyword");
    try {
      return MappingJson.extend(mapping, Options.of("mapping", addition));
    } catch (ApiException _) {
      return null;
    }
  }

  private static boolean isWide(Alias alias) {
    return WIDE.matcher(alias.filter()).find();
  }

  private static String unescaped(String json) {
    return json.replace("\\", "");
  }
}
