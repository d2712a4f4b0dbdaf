package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.Glob;

/**
 * What a new index starts from, if its name fits.
 *
 * @param definition as in a request to create an index
 */
record IndexTemplate(String name, List<String> patterns, long priority, ObjectNode definition) {
  static IndexTemplate parse(String name, Options body) {
    List<String> patterns = body.texts("index_patterns");
    if (patterns.isEmpty()) {
      throw ApiException.badRequest("a template needs some [index_patterns]");
    }
    if (!body.nodes("composed_of").isEmpty()) {
      throw ApiException.badRequest(
          "[composed_of] is not supported: put those parts in [template]");
    }
    List.of("version", "_meta").forEach(body::node);
    var template =
        new IndexTemplate(
            name,
            patterns,
            body.number("priority", 0, 0, Long.MAX_VALUE),
            treeOf(body.object("template")));
    body.finish();
    return template;
  }

  static Stream<IndexTemplate> allIn(CollectionCatalog catalog) {
    return catalog.templates().entrySet().stream()
        .map(
            each ->
                parse(each.getKey(), Options.parse("template", each.getValue().getBytes(UTF_8))));
  }

  /** The definition of a new index, laid over that of the fitting template of highest priority. */
  static byte[] applyTo(String index, byte[] own, CollectionCatalog catalog) {
    return allIn(catalog)
        .filter(template -> template.fits(index))
        .max(Comparator.comparingLong(IndexTemplate::priority))
        .map(
            template ->
                merge(template.definition, treeOf(Options.parse("create index", own)), "")
                    .toString()
                    .getBytes(UTF_8))
        .orElse(own);
  }

  /** Whether neither would win for a name that plainly fits both. */
  boolean ties(IndexTemplate other) {
    return !name.equals(other.name)
        && priority == other.priority
        && (patterns.stream().anyMatch(other::fits)
            || other.patterns.stream().anyMatch(this::fits));
  }

  private boolean fits(String index) {
    return patterns.stream().anyMatch(pattern -> Glob.matches(pattern, index));
  }

  /** Settings get one spelling, so that they can replace each other. */
  private static ObjectNode treeOf(Options definition) {
    ObjectNode tree =
        JsonNodeFactory.instance
            .objectNode()
            .set("settings", MappingJson.flatSettings(definition.object("settings")));
    definition.otherKeys().forEach(key -> tree.set(key, definition.node(key)));
    return tree;
  }

  /** A field or an alias is replaced whole. A null in place of an object says nothing. */
  private static ObjectNode merge(ObjectNode base, ObjectNode over, String path) {
    for (var member : over.properties()) {
      if (base.get(member.getKey()) instanceof ObjectNode lower
          && member.getValue() instanceof ObjectNode upper
          && !path.equals("/aliases")
          && !isField(lower)
          && !isField(upper)) {
        var _ = merge(lower, upper, path + "/" + member.getKey());
      } else if (!member.getValue().isNull() || !base.path(member.getKey()).isContainerNode()) {
        base.set(member.getKey(), member.getValue());
      }
    }
    return base;
  }

  private static boolean isField(JsonNode node) {
    return node.path("type").isTextual() && !node.path("type").asText().equals("object");
  }
}
