package quillstone.analysis;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The definition of an analyzer or of one of its parts. Whatever is not asked for is refused. */
final class PartSettings {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final JsonNode node;
  private final boolean revised;
  private final boolean third;
  private final Set<String> asked = new HashSet<>(Set.of("type", Revision.KEY));

  private PartSettings(JsonNode node, boolean revised, boolean third) {
    this.third = third;
    this.node = node;
    this.revised = revised;
  }

  static PartSettings parse(String json) {
    try {
      return new PartSettings(
          JSON.readTree(ThirdReading.unmarked(json)),
          Revision.isMarked(json),
          ThirdReading.isMarked(json));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** A part with no options. */
  static PartSettings named(String type) {
    return new PartSettings(JsonNodeFactory.instance.objectNode().put("type", type), false, false);
  }

  boolean isAnyOf(String... types) {
    return List.of(types).contains(node.path("type").asText());
  }

  boolean isOfSynonyms() {
    return node.path("type").asText().startsWith("synonym");
  }

  /** What the reader makes of this part, given its type. */
  <T> T read(Function<String, T> reader) {
    if (!node.hasNonNull("type")) {
      throw new InvalidValueException("[type] is required");
    }
    T made = reader.apply(node.get("type").asText());
    List<String> others =
        node.propertyStream().map(Map.Entry::getKey).filter(key -> !asked.contains(key)).toList();
    if (!others.isEmpty()) {
      throw invalid("does not support " + others);
    }
    return made;
  }

  /** Whether its analyzer has the mark of a {@link Revision}. */
  boolean isRevised() {
    return revised;
  }

  /** Whether it has that of the {@link ThirdReading}. */
  boolean isThird() {
    return third;
  }

  boolean has(String key) {
    asked.add(key);
    return node.hasNonNull(key);
  }

  PartSettings part(String key) {
    require(key);
    return new PartSettings(node.get(key), revised, third);
  }

  List<PartSettings> parts(String key) {
    return values(key).map(part -> new PartSettings(part, revised, third)).toList();
  }

  String text(String key, String ifAbsent) {
    return has(key) ? scalar(key, node.get(key)) : ifAbsent;
  }

  String required(String key) {
    require(key);
    return text(key, "");
  }

  /** An array, or a single value. */
  List<String> texts(String key) {
    return values(key).map(value -> scalar(key, value)).toList();
  }

  List<String> requiredTexts(String key) {
    if (node.has(key + "_path")) {
      throw invalid("reads no files: list the content of [%s_path] under [%s]".formatted(key, key));
    }
    require(key);
    return texts(key);
  }

  boolean flag(String key, boolean ifAbsent) {
    return choice(key, Boolean.toString(ifAbsent), Boolean.toString(!ifAbsent)).equals("true");
  }

  /** The first is the default. */
  String choice(String key, String... allowed) {
    String given = text(key, allowed[0]);
    if (!List.of(allowed).contains(given)) {
      throw invalid(
          "takes %s as [%s], not [%s]".formatted(String.join(" or ", allowed), key, given));
    }
    return given;
  }

  int number(String key, int ifAbsent, int min, int max) {
    String given = text(key, Integer.toString(ifAbsent));
    long number = given.matches("-?\\d{1,10}") ? Long.parseLong(given) : Long.MIN_VALUE;
    if (number < min || number > max) {
      throw invalid("takes %d to %d as [%s], not [%s]".formatted(min, max, key, given));
    }
    return (int) number;
  }

  InvalidValueException invalid(String problem) {
    return new InvalidValueException("[" + node.path("type").asText() + "] " + problem);
  }

  private void require(String key) {
    if (!has(key)) {
      throw invalid("needs [" + key + "]");
    }
  }

  private Stream<JsonNode> values(String key) {
    if (!has(key)) {
      return Stream.empty();
    }
    return node.get(key).isArray() ? node.get(key).valueStream() : Stream.of(node.get(key));
  }

  private String scalar(String key, JsonNode value) {
    if (value.isContainerNode() || value.isNull()) {
      throw invalid("takes text, a number, true or false as [" + key + "]");
    }
    return value.asText();
  }
}
