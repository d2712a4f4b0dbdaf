package quillstone.api.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Glob;

/** Chooses the definition of an unknown field by its first value, as OpenSearch does. Immutable. */
final class FieldGuesser {
  /** The options of a mapping's root that steer it. */
  static final List<String> OPTIONS =
      List.of("date_detection", "numeric_detection", "dynamic_date_formats", "dynamic_templates");

  private static final List<String> DATE_FORMATS =
      List.of(
          "strict_date_optional_time||epoch_millis",
          "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");
  private static final Pattern DIGITS =
      Pattern.compile("[-+]?\\d+", Pattern.UNICODE_CHARACTER_CLASS);
  private static final Pattern NUMBER =
      Pattern.compile(
          "[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?", Pattern.UNICODE_CHARACTER_CLASS);

  /** No longer string is tried as a date or a number. */
  private static final int MAX_DETECTED_CHARS = 64;

  private static final int KEYWORD_CHARS = 256;
  private static final String DYNAMIC_TYPE = "{dynamic_type}";
  private static final String OBJECT = "object";
  private static final List<String> OBJECT_OPTIONS = List.of("properties", "enabled", "dynamic");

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
      Predicate<String> names = patterns(own, "match", "unmatch");
      JsonNode mapping = own.requiredNode("mapping");
      var _ = Options.of("mapping", mapping);
      var template =
          new Template(
              own.name(),
              own.choice(
                  "match_mapping_type", "*", "string", "long", "double", "boolean", "date", OBJECT),
              patterns(own, "path_match", "path_unmatch").and(path -> names.test(lastPartOf(path))),
              mapping);
      own.finish();
      return template;
    }

    private static Predicate<String> patterns(
        Options options, String wantedKey, String unwantedKey) {
      var wanted = new Glob(options.text(wantedKey, "*"));
      var unwanted = new Glob(options.text(unwantedKey, ""));
      return text -> wanted.matches(text) && !unwanted.matches(text);
    }

    /**
     * One for any kind fits an object if it defines one. If it names the type of a value, it fits
     * too, and so refuses the object, unless it will apply to whatever is in that.
     */
    boolean fits(String path, String found) {
      if (!kind.equals("*")) {
        return kind.equals(found) && paths.test(path);
      }
      return paths.test(path)
          && (!found.equals(OBJECT)
              || definesObject()
              || (namesType() && !paths.test(path + ".*")));
    }

    boolean namesType() {
      return !mapping.path("type").asText(DYNAMIC_TYPE).equals(DYNAMIC_TYPE);
    }

    boolean definesObject() {
      return mapping.path("type").asText().equals(OBJECT)
          || OBJECT_OPTIONS.stream().anyMatch(mapping::has);
    }

    ObjectNode sample() {
      return definitionOf(
          "standard", !kind.equals("*") ? kind : definesObject() ? OBJECT : "string");
    }

    ObjectNode definitionOf(String path, String found) {
      String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(lastPartOf(path)));
      ObjectNode definition =
          FieldJson.objectOf(
              mapping.toString().replace(DYNAMIC_TYPE, typeOf(found)).replace("{name}", quoted));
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
    templates.forEach(each -> samples.put(each.name, each.sample()));
    return samples;
  }

  /** What a template says of an unknown object, if one does. */
  @Nullable ObjectNode ofObject(String path) {
    return fromTemplate(path, OBJECT);
  }

  /** Whether what {@link #ofObject} gave has the type of an object, and not of a value. */
  static boolean isObject(ObjectNode definition) {
    return definition.path("type").asText().equals(OBJECT);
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
      if (!spells(NUMBER, json)) {
        format = dateFormatOf(json.getText());
        kind = format == null ? kind : "date";
      } else if (detectsNumbers) {
        kind = spellsLong(json) ? "long" : "double";
      }
    }
    return definitionOf(path, kind, format);
  }

  /** For a field that has both whole numbers and others. */
  ObjectNode ofFraction(String path) {
    return definitionOf(path, "double", null);
  }

  /** Whether the value that the parser is at is taken for a whole number. */
  boolean isWhole(JsonParser json) throws IOException {
    return json.hasToken(JsonToken.VALUE_NUMBER_INT) || (detectsNumbers && spellsLong(json));
  }

  /** Whether it is another number, quoted or not. */
  static boolean isFraction(JsonParser json) throws IOException {
    return json.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
        || (spells(NUMBER, json) && !spells(DIGITS, json));
  }

  private static boolean spellsLong(JsonParser json) throws IOException {
    return spells(DIGITS, json) && new BigInteger(json.getText().trim()).bitLength() < Long.SIZE;
  }

  /** As numbers are read. One that is missed here would pass for a date in epoch milliseconds. */
  private static boolean spells(Pattern pattern, JsonParser json) throws IOException {
    return json.getTextLength() <= MAX_DETECTED_CHARS
        && pattern.matcher(json.getText().trim()).matches();
  }

  private ObjectNode definitionOf(String path, String kind, @Nullable String format) {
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
        .filter(each -> each.fits(path, kind))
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
