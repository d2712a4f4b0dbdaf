package quillstone.api.input;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import quillstone.model.schema.Json;

/**
 * Reads JSON into a tree in which a number's text is what the client wrote. A number may stand for
 * an id or a keyword, and Jackson's own trees would turn {@code 12e3} into {@code 1.2E+4}.
 */
public final class JsonTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private static final class SpelledNumber extends DecimalNode {
    private final String spelling;

    SpelledNumber(BigDecimal value, String spelling) {
      super(value);
      this.spelling = spelling;
    }

    @Override
    public String asText() {
      return spelling;
    }
  }

  private JsonTrees() {}

  /** The JSON of such a tree, with its numbers as they were written. */
  public static byte[] bytesOf(JsonNode tree) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.FACTORY.createGenerator(bytes)) {
      write(tree, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonNode node, JsonGenerator json) throws IOException {
    if (node.isObject()) {
      json.writeStartObject();
      for (var member : node.properties()) {
        json.writeFieldName(member.getKey());
        write(member.getValue(), json);
      }
      json.writeEndObject();
    } else if (node.isArray()) {
      json.writeStartArray();
      for (JsonNode element : node) {
        write(element, json);
      }
      json.writeEndArray();
    } else if (node.isTextual()) {
      json.writeString(node.textValue());
    } else {
      json.writeRawValue(node.asText());
    }
  }

  /** The one value in the bytes, or the missing node if they are blank. */
  public static JsonNode read(byte[] bytes) throws IOException {
    try (JsonParser json = Json.FACTORY.createParser(bytes)) {
      if (json.nextToken() == null) {
        return NODES.missingNode();
      }
      JsonNode tree = value(json);
      if (json.nextToken() != null) {
        throw new JsonParseException(json, "more follows the first value");
      }
      return tree;
    }
  }

  /** The parser bounds the depth of this recursion. */
  private static JsonNode value(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
          json.nextToken();
          object.set(key, value(json));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          array.add(value(json));
        }
        yield array;
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> number(json);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(json.getBooleanValue());
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.textNode(json.getText());
    };
  }

  private static JsonNode number(JsonParser json) throws IOException {
    String spelling = json.getText();
    if (json.currentToken() == JsonToken.VALUE_NUMBER_FLOAT || spelling.equals("-0")) {
      return new SpelledNumber(json.getDecimalValue(), spelling);
    }
    return switch (json.getNumberType()) {
      case INT -> NODES.numberNode(json.getIntValue());
      case LONG -> NODES.numberNode(json.getLongValue());
      default -> NODES.numberNode(json.getBigIntegerValue());
    };
  }
}
