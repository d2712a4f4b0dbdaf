package quillstone.api.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.util.UnicodeUtil;
import quillstone.http.ApiException;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;

/** Finds the fields of a source that a mapping lacks, and is to add or to refuse. Thread-safe. */
final class UnknownFields {
  /** As in OpenSearch. A mapping's JSON is twice as deep, and must be readable again. */
  private static final int MAX_DEPTH = 20;

  private final Mapping mapping;
  private final FieldGuesser guesser;
  private final Set<String> leaves = new HashSet<>();
  private final Set<String> objects = new HashSet<>();

  UnknownFields(Mapping mapping) {
    this.mapping = mapping;
    guesser = new FieldGuesser(FieldJson.objectOf(mapping.rules().options()));
    mapping.declared().forEach(field -> leaves.add(field.path()));
    leaves.addAll(mapping.disabled());
    leaves.forEach(this::addObjectsAround);
    mapping.rules().objects().keySet().forEach(path -> addObjectsAround(path + "."));
  }

  private void addObjectsAround(String path) {
    for (int dot = path.indexOf('.'); dot > 0; dot = path.indexOf('.', dot + 1)) {
      objects.add(path.substring(0, dot));
    }
  }

  /** The definitions that a valid source calls for, by path. Throws if one is not allowed. */
  ObjectNode of(byte[] source) {
    ObjectNode found = JsonNodeFactory.instance.objectNode();
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      json.nextToken();
      members(json, "", found);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  private void members(JsonParser json, String prefix, ObjectNode found) throws IOException {
    while (json.nextToken() == JsonToken.FIELD_NAME) {
      String path = prefix.isEmpty() ? json.currentName() : prefix + json.currentName();
      json.nextToken();
      if (!leaves.contains(path) && (objects.contains(path) || isToBeAdded(path))) {
        value(json, path, found);
      } else {
        json.skipChildren();
      }
    }
  }

  private boolean isToBeAdded(String path) {
    Dynamic rule = mapping.disables(path) ? Dynamic.FALSE : mapping.rules().at(path);
    if (rule == Dynamic.STRICT) {
      int dot = path.lastIndexOf('.');
      throw new ApiException(
          400,
          UnmappedFields.IN_PUT,
          "mapping set to strict, dynamic introduction of [%s] within [%s] is not allowed"
              .formatted(path.substring(dot + 1), dot < 0 ? "_doc" : path.substring(0, dot)));
    }
    return rule == Dynamic.TRUE && Mapping.isFieldName(path) && UnicodeUtil.validUTF16String(path);
  }

  private void value(JsonParser json, String path, ObjectNode found) throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.START_ARRAY) {
      while (json.nextToken() != JsonToken.END_ARRAY) {
        value(json, path, found);
      }
    } else if (token == JsonToken.VALUE_NULL || found.has(path)) {
      json.skipChildren();
    } else if (token != JsonToken.START_OBJECT) {
      add(path, guesser.ofValue(path, json), found);
    } else {
      object(json, path, found);
    }
  }

  private void object(JsonParser json, String path, ObjectNode found) throws IOException {
    ObjectNode definition = objects.contains(path) ? null : guesser.ofObject(path);
    if (definition != null) {
      // Its members are looked at once the mapping has its rules.
      add(path, definition, found);
      json.skipChildren();
    } else {
      members(json, path + ".", found);
    }
  }

  private static void add(String path, ObjectNode definition, ObjectNode found) {
    if (path.chars().filter(c -> c == '.').count() >= MAX_DEPTH) {
      throw ApiException.badRequest(
          "Limit of mapping depth [%d] has been exceeded by [%s]".formatted(MAX_DEPTH, path));
    }
    if (found.set(path, definition).size() > MappingReader.MAX_FIELDS) {
      throw ApiException.badRequest(MappingReader.TOO_MANY);
    }
  }
}
