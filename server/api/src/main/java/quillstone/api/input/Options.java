package quillstone.api.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Values;

/**
 * A JSON object that remembers which keys were asked for, so that {@link #finish} can refuse the
 * rest. A null counts as absent.
 */
public final class Options implements Values {
  private final String name;
  private final ObjectNode object;
  private final Set<String> asked = new HashSet<>();

  private Options(String name, ObjectNode object) {
    this.name = name;
    this.object = object;
  }

  /** Reads a JSON object. No bytes at all count as an empty one. */
  public static Options parse(String name, byte[] bytes) {
    JsonNode tree = decode(name, bytes, JsonTrees::read);
    return tree.isMissingNode() ? empty(name) : of(name, tree);
  }

  /** Reads JSON in some way. */
  interface Decoder<T> {
    T decode(byte[] bytes) throws IOException;
  }

  /** Runs the decoder, and turns what is wrong with a client's bytes into a 400. */
  static <T> T decode(String name, byte[] bytes, Decoder<T> decoder) {
    // Jackson would read an overlong sequence as the character that it is not.
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)) {
      throw notJson(name, "it is not UTF-8");
    }
    try {
      return decoder.decode(bytes);
    } catch (JsonProcessingException e) {
      throw notJson(name, e.getOriginalMessage());
    } catch (NumberFormatException e) {
      throw notJson(name, "a number is out of range");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Options of(String name, JsonNode node) {
    if (node instanceof ObjectNode object) {
      return new Options(name, object);
    }
    throw ApiException.malformed("[" + name + "] must be a JSON object");
  }

  /** Like {@link #of}, but anything else is short for an object with it under the main key. */
  public static Options ofShorthand(String name, JsonNode node, String mainKey) {
    return of(
        name, node.isObject() ? node : JsonNodeFactory.instance.objectNode().set(mainKey, node));
  }

  public static Options empty(String name) {
    return new Options(name, JsonNodeFactory.instance.objectNode());
  }

  public String name() {
    return name;
  }

  public @Nullable JsonNode node(String key) {
    JsonNode node = object.get(key);
    if (node == null) {
      return null;
    }
    asked.add(key);
    return node.isNull() ? null : node;
  }

  public JsonNode requiredNode(String key) {
    JsonNode node = node(key);
    if (node == null) {
      throw ApiException.malformed(describe(key) + " is required");
    }
    return node;
  }

  /** The object under the key, which is empty if the key is absent. */
  public Options object(String key) {
    JsonNode node = node(key);
    return node == null ? empty(key) : of(key, node);
  }

  @Override
  public @Nullable String text(String key) {
    JsonNode node = node(key);
    return node == null ? null : textOf(key, node);
  }

  /** The elements of an array, or a single value on its own, or nothing if the key is absent. */
  public List<JsonNode> nodes(String key) {
    JsonNode node = node(key);
    if (node == null) {
      return List.of();
    }
    if (!node.isArray()) {
      return List.of(node);
    }
    var elements = new ArrayList<JsonNode>(node.size());
    for (int i = 0; i < node.size(); i++) {
      elements.add(node.get(i));
    }
    return elements;
  }

  public List<String> texts(String key) {
    var texts = new ArrayList<String>();
    for (JsonNode node : nodes(key)) {
      texts.add(textOf(key, node));
    }
    return texts;
  }

  /** These options with nested objects spelled as dotted keys, since settings take either form. */
  public Options flattened() {
    ObjectNode flat = JsonNodeFactory.instance.objectNode();
    flatten("", object, flat);
    return new Options(name, flat);
  }

  private void flatten(String prefix, JsonNode nested, ObjectNode flat) {
    for (var entry : nested.properties()) {
      String key = prefix + entry.getKey();
      if (entry.getValue().isObject()) {
        flatten(key + ".", entry.getValue(), flat);
      } else if (flat.replace(key, entry.getValue()) != null) {
        throw ApiException.malformed(describe(key) + " is given twice");
      }
    }
  }

  /** Refuses a null under any of these keys, where taking it as absent would widen a search. */
  public void refuseNull(String... keys) {
    for (String key : keys) {
      if (object.get(key) instanceof NullNode) {
        throw ApiException.malformed(describe(key) + " cannot be null");
      }
    }
  }

  /** The keys that have not been asked for yet, in order. */
  public List<String> otherKeys() {
    var keys = new ArrayList<String>();
    for (var entry : object.properties()) {
      if (!asked.contains(entry.getKey())) {
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  /**
   * The one key that has not been asked for yet.
   *
   * @param what the thing that it names, such as "field"
   */
  public String onlyOtherKey(String what) {
    List<String> keys = otherKeys();
    if (keys.size() != 1) {
      throw ApiException.malformed("[" + name + "] takes exactly one " + what + ", not " + keys);
    }
    return keys.getFirst();
  }

  /** Refuses any key that has not been asked for. */
  public void finish() {
    if (asked.size() < object.size()) {
      throw ApiException.malformed(
          "[" + name + "] does not support [" + otherKeys().getFirst() + "]");
    }
  }

  @Override
  public String describe(String key) {
    return "[" + key + "] of [" + name + "]";
  }

  private String textOf(String key, JsonNode node) {
    if (node.isContainerNode() || node.isNull()) {
      throw ApiException.malformed(describe(key) + " takes text, a number, true or false");
    }
    // Half a surrogate pair would reach other nodes as "?", and this node's replicas unchanged.
    if (!UnicodeUtil.validUTF16String(node.asText())) {
      throw ApiException.badRequest(describe(key) + " is not valid Unicode");
    }
    return node.asText();
  }

  private static ApiException notJson(String name, String problem) {
    return new ApiException(
        400, "json_parse_exception", "[" + name + "] is not valid JSON: " + problem);
  }
}
