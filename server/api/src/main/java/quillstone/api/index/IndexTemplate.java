package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.ReadingSetting;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.Glob;

/**
 * What a new index starts from, if its name fits.
 *
 * @param definition as in a request to create an index
 */
record IndexTemplate(String name, List<String> patterns, long priority, ObjectNode definition) {
  private static final String DYNAMIC_TEMPLATES = "dynamic_templates";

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

  /**
   * The definition of a new index, laid over that of the fitting template of highest priority. It
   * throws if there are two such.
   */
  static byte[] applyTo(String index, byte[] own, CollectionCatalog catalog) {
    List<IndexTemplate> fitting = allIn(catalog).filter(template -> template.fits(index)).toList();
    long highest = fitting.stream().mapToLong(IndexTemplate::priority).max().orElse(0);
    List<IndexTemplate> best = fitting.stream().filter(each -> each.priority == highest).toList();
    if (best.size() > 1) {
      throw ApiException.badRequest(
          "the templates %s all fit [%s] at the same [priority]: give one a higher one"
              .formatted(best.stream().map(IndexTemplate::name).toList(), index));
    }
    if (best.isEmpty()) {
      return own;
    }
    boolean isStored =
        ReadingSetting.namesAnalyzers(best.getFirst().definition)
            && !IndexJson.definesAnalysis(own);
    byte[] merged =
        merge(best.getFirst().definition, treeOf(Options.parse("create index", own)), "")
            .toString()
            .getBytes(UTF_8);
    return isStored ? ReadingSetting.ofStored(merged) : merged;
  }

  /** Throws if no name can fit one of its patterns. Earlier releases stored such templates. */
  void requireUsablePatterns() {
    for (String pattern : patterns) {
      try {
        var _ = Names.requireIndexName(pattern.replace('*', 'x'));
      } catch (ApiException _) {
        throw ApiException.badRequest(
            "no index can fit [%s]: each of [index_patterns] is one name in lower case, in which * is any text"
                .formatted(pattern));
      }
    }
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
      } else if (path.equals("/mappings") && member.getKey().equals(DYNAMIC_TEMPLATES)) {
        base.set(DYNAMIC_TEMPLATES, dynamicTemplatesOf(base, over));
      } else if (!member.getValue().isNull() || !base.path(member.getKey()).isContainerNode()) {
        base.set(member.getKey(), member.getValue());
      }
    }
    return base;
  }

  /** As in OpenSearch, the base's come first, and one of the same name takes its place. */
  private static ArrayNode dynamicTemplatesOf(ObjectNode base, ObjectNode over) {
    var merged = new ArrayList<>(Options.of("mappings", base).nodes(DYNAMIC_TEMPLATES));
    var places = new HashMap<String, Integer>();
    for (int place = 0; place < merged.size(); place++) {
      places.putIfAbsent(nameOf(merged.get(place)), place);
    }
    for (JsonNode own : Options.of("mappings", over).nodes(DYNAMIC_TEMPLATES)) {
      Integer place = places.remove(nameOf(own));
      if (place == null) {
        merged.add(own);
      } else {
        merged.set(place, own);
      }
    }
    return base.arrayNode().addAll(merged);
  }

  private static String nameOf(JsonNode dynamicTemplate) {
    return Options.of(DYNAMIC_TEMPLATES, dynamicTemplate).onlyOtherKey("name");
  }

  private static boolean isField(JsonNode node) {
    return node.path("type").isTextual() && !node.path("type").asText().equals("object");
  }
}
