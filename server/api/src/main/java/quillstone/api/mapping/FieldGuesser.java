package quillstone.api.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Glob;
import quillstone.model.schema.InvalidValueException;

/** Chooses the definition of an unknown field by its first value, as OpenSearch does. Immutable. */
final class FieldGuesser {
  /** The options of a mapping's root that steer it. */
  static final List<String> OPTIONS =
      List.of("date_detection", "numeric_detection", "dynamic_date_formats", "dynamic_templates");

  private static final List<String> DATE_FORMATS =
      List.of(
          "strict_date_optional_time||epoch_millis",
          "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");
  private static final Pattern WHOLE = Pattern.compile("[-+]?\\d{1,18}");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");

  /** No longer string is tried as a date or a number. */
  private static final int MAX_DETECTED_CHARS = 64;

  private static final int KEYWORD_CHARS = 256;
  private static final String OBJECT = "object";

  /**
   * One of {@code dynamic_templates}.
   *
   * @param kind of the values that it is for, or {@code *}
   */
  private record Template(String name, String kind, Predicate<String> paths, JsonNode mapping) {
    static Template read(JsonNode node) {
      Options named = Options.of("dynamic_templates", node);
      Options own = named.object(named.onlyOtherKey("name"));
      var _ = own.choice("match_pattern", "simple");
      Predicate<String> names = fits(own, "match", "unmatch");
      JsonNode mapping = own.requiredNode("mapping");
      var _ = Options.of("mapping", mapping);
      var template =
          new Template(
              own.name(),
              own.choice(
                  "match_mapping_type", "*", "string", "long", "double", "boolean", "date", OBJECT),
              fits(own, "path_match", "path_unmatch").and(path -> names.test(lastPartOf(path))),
              mapping);
      own.finish();
      return template;
    }

    private static Predicate<String> fits(Options options, String wantedKey, String unwantedKey) {
      String wanted = options.text(wantedKey, "*");
      String unwanted = options.text(unwantedKey, "");
      return text -> Glob.matches(wanted, text) && !Glob.matches(unwanted, text);
    }

    ObjectNode definitionOf(String path, String found) {
      String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(lastPartOf(path)));
      ObjectNode definition =
          FieldJson.objectOf(
              mapping
                  .toString()
                  .replace("{dynamic_type}", typeOf(found))
                  .replace("{name}", quoted));
      definition.putIfAbsent("type", definition.textNode(typeOf(found)));
      return definition;
    }
  }

  private final Map<String, DateFormat> dateFormats = new LinkedHashMap<>();
  private final boolean detectsNumbers;
  private final List<Template> templates;

  FieldGuesser(ObjectNode rootOptions) {
    Options options = Options.of("mappings", rootOptions);
    detectsNumbers = options.flag("numeric_detection", false);
    templates = options.nodes("dynamic_templates").stream().map(Template::read).toList();
    if (options.flag("date_detection", true)) {
      (options.node("dynamic_date_formats") == null
              ? DATE_FORMATS
              : options.texts("dynamic_date_formats"))
          .forEach(format -> dateFormats.put(format, DateFormat.of(format)));
    }
  }

  /** By each template's name, a definition that it can give. */
  Map<String, ObjectNode> samples() {
    var samples = new LinkedHashMap<String, ObjectNode>();
    templates.forEach(
        each ->
            samples.put(
                each.name,
                each.definitionOf("standard", each.kind.equals("*") ? "string" : each.kind)));
    return samples;
  }

  /** What a template says of an unknown object, if one does. */
  @Nullable ObjectNode ofObject(String path) {
    return fromTemplate(path, OBJECT);
  }

  /** For the string, number or Boolean that the parser is at. */
  ObjectNode ofValue(String path, JsonParser json) throws IOException {
    String format = null;
    String kind =
        switch (json.currentToken()) {
          case VALUE_NUMBER_INT -> "long";
          case VALUE_NUMBER_FLOAT -> "double";
          case VALUE_TRUE, VALUE_FALSE -> "boolean";
          default -> "string";
        };
    if (kind.equals("string") && json.getTextLength() <= MAX_DETECTED_CHARS) {
      String text = json.getText();
      if (!NUMBER.matcher(text).matches()) {
        format = dateFormatOf(text);
        kind = format == null ? kind : "date";
      } else if (detectsNumbers) {
        kind = WHOLE.matcher(text).matches() ? "long" : "double";
      }
    }
    ObjectNode definition = fromTemplate(path, kind);
    if (definition == null) {
      definition = JsonNodeFactory.instance.objectNode().put("type", typeOf(kind));
      if (kind.equals("string")) {
        definition
            .withObject("/fields/keyword")
            .put("type", "keyword")
            .put("ignore_above", KEYWORD_CHARS);
      }
    }
    if (format != null && definition.path("type").asText().startsWith("date")) {
      definition.putIfAbsent("format", definition.textNode(format));
    }
    return definition;
  }

  private @Nullable ObjectNode fromTemplate(String path, String kind) {
    return templates.stream()
        .filter(each -> each.kind.equals(kind) || (each.kind.equals("*") && !kind.equals(OBJECT)))
        .filter(each -> each.paths.test(path))
        .findFirst()
        .map(each -> each.definitionOf(path, kind))
        .orElse(null);
  }

  private @Nullable String dateFormatOf(String text) {
    if (text.chars().noneMatch(Character::isDigit)) {
      return null;
    }
    for (var format : dateFormats.entrySet()) {
      try {
        var _ = format.getValue().parse(text, ZoneOffset.UTC, false);
        return format.getKey();
      } catch (InvalidValueException _) {
        // It may have the next format.
      }
    }
    return null;
  }

  private static String typeOf(String kind) {
    return kind.equals("string") ? "text" : kind;
  }

  private static String lastPartOf(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }
}
