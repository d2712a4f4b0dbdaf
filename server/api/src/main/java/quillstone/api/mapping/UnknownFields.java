package quillstone.api.mapping;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.PathSet;
import quillstone.model.schema.SourceFilter;

/** Finds the fields of a source that a mapping lacks, and is to add or to refuse. Thread-safe. */
final class UnknownFields {
  /** As in OpenSearch. A mapping's JSON is twice as deep, and must be readable again. */
  static final int MAX_DEPTH = 20;

  private final Map<String, Dynamic> rules;
  private final FieldGuesser guesser;
  private final Set<String> disabled;
  private final Map<String, String> aliases;
  private final Set<String> leaves = new HashSet<>();
  private final PathSet known;

  UnknownFields(Mapping mapping) {
    rules = mapping.rules().objects();
    guesser = new FieldGuesser(FieldJson.objectOf(mapping.rules().options()));
    disabled = new HashSet<>(mapping.disabled());
    aliases = mapping.rules().aliases();
    mapping.declared().forEach(field -> leaves.add(field.path()));
    leaves.addAll(disabled);
    known =
        new PathSet(
            Stream.concat(
                    Stream.concat(leaves.stream(), aliases.keySet().stream()),
                    rules.keySet().stream().filter(path -> !path.isEmpty()).map(path -> path + "."))
                .toList());
  }

  /** The definitions that a valid source calls for, by path. Throws if one is not allowed. */
  ObjectNode of(byte[] source) {
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      var walk = new Walk(json, source);
      json.nextToken();
      walk.members(new Parent("", 0, rules.getOrDefault("", Dynamic.FALSE)));
      return walk.found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The root, or an object of a source.
   *
   * @param rule for its unknown members
   */
  private record Parent(String path, int depth, Dynamic rule) {
    String pathOf(String member) {
      return depth == 0 ? member : path + "." + member;
    }
  }

  private final class Walk {
    private final JsonParser json;
    private final ObjectNode found = JsonNodeFactory.instance.objectNode();

    /** Those of the found fields that were chosen for a whole number. */
    private final Set<String> whole = new HashSet<>();

    /** Whether each field alias that has been met has a value anywhere in the source. */
    private final Map<String, Boolean> valued = new HashMap<>(0);

    private final byte[] source;

    Walk(JsonParser json, byte[] source) {
      this.source = source;
      this.json = json;
    }

    void members(Parent parent) throws IOException {
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        String key = json.currentName();
        json.nextToken();
        if (!leaves.contains(parent.pathOf(key))) {
          member(parent, key);
        }
        json.skipChildren();
      }
    }

    /** A dotted key is read as the objects that it stands for. */
    private void member(Parent outermost, String key) throws IOException {
      String rest = key;
      Parent parent = outermost;
      while (parent != null) {
        int dot = rest.indexOf('.');
        String name = dot < 0 ? rest : rest.substring(0, dot);
        String path = parent.pathOf(name);
        if (aliases.containsKey(path)) {
          if (!valued.computeIfAbsent(path, _ -> SourceFilter.hasValueAt(path, source))) {
            return;
          }
          // No query could find the value, so one that excludes by this name would match it.
          throw new ApiException(
              400,
              "mapper_parsing_exception",
              "field [%s] is an alias, and takes no value: write to [%s]"
                  .formatted(path, aliases.get(path)));
        }
        if (disabled.contains(path) || (!isKnown(path) && !isToBeAdded(parent, name, rest))) {
          return;
        }
        if (dot < 0) {
          value(parent, path);
          return;
        }
        parent = enter(parent, path);
        rest = rest.substring(dot + 1);
      }
    }

    private void value(Parent parent, String path) throws IOException {
      JsonToken token = json.currentToken();
      if (token == JsonToken.START_ARRAY) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          value(parent, path);
          json.skipChildren();
        }
      } else if (token == JsonToken.START_OBJECT) {
        Parent inner = enter(parent, path);
        if (inner != null) {
          members(inner);
        }
      } else if (token != JsonToken.VALUE_NULL) {
        scalar(parent, path);
      }
    }

    /** The first value decides, unless it is a whole number and a later one has a fraction. */
    private void scalar(Parent parent, String path) throws IOException {
      if (isKnown(path)) {
        throw new ApiException(
            400, "mapper_parsing_exception", "field [" + path + "] takes an object, not a value");
      }
      if (!found.has(path)) {
        requireDepth(parent, path);
        add(path, guesser.ofValue(path, json));
        if (guesser.isWhole(json)) {
          whole.add(path);
        }
      } else if (whole.contains(path) && FieldGuesser.isFraction(json)) {
        whole.remove(path);
        add(path, guesser.ofFraction(path));
      }
    }

    /**
     * Null if a template defines the object: its members wait until the mapping has that. Null too
     * if it could not be mapped, but has no value that needs it to be.
     */
    private @Nullable Parent enter(Parent parent, String path) throws IOException {
      if (found.has(path)) {
        return null;
      }
      if (!isKnown(path)) {
        ObjectNode definition = guesser.ofObject(path);
        boolean unfit =
            parent.depth >= MAX_DEPTH || (definition != null && !FieldGuesser.isObject(definition));
        // A saved search is a value, even if it is only {"match_all": {}}.
        boolean isQuery =
            definition != null && definition.path("type").asText().equals(FieldJson.PERCOLATOR);
        if (unfit && !isQuery && !skipFindingValue()) {
          return null;
        }
        requireDepth(parent, path);
        if (definition != null) {
          add(path, definition);
          return null;
        }
      }
      Dynamic own = rules.getOrDefault(path, Dynamic.INHERITED);
      return new Parent(path, parent.depth + 1, own == Dynamic.INHERITED ? parent.rule : own);
    }

    /** Skips what the parser is at, and tells whether any of it calls for a field. */
    private boolean skipFindingValue() throws IOException {
      if (!json.currentToken().isStructStart()) {
        return !json.hasToken(JsonToken.VALUE_NULL);
      }
      boolean any = false;
      while (!json.nextToken().isStructEnd()) {
        if (!json.hasToken(JsonToken.FIELD_NAME)) {
          any |= skipFindingValue();
        } else if (!canName(json.currentName(), /* atRoot= */ false)) {
          json.nextToken();
          json.skipChildren();
        }
      }
      return any;
    }

    private void add(String path, ObjectNode definition) {
      if (found.set(path, definition).size() > MappingReader.MAX_FIELDS) {
        throw ApiException.badRequest(MappingReader.TOO_MANY);
      }
    }
  }

  private boolean isKnown(String path) {
    return known.anyIn(path) != null || leaves.contains(path);
  }

  /** For an unknown name, which is the key or its first part. */
  private static boolean isToBeAdded(Parent parent, String name, String key) {
    if (parent.rule == Dynamic.STRICT) {
      throw new ApiException(
          400,
          UnmappedFields.IN_PUT,
          "mapping set to strict, dynamic introduction of [%s] within [%s] is not allowed"
              .formatted(name, parent.depth == 0 ? "_doc" : parent.path));
    }
    return parent.rule == Dynamic.TRUE && canName(key, parent.depth == 0);
  }

  private static boolean canName(String key, boolean atRoot) {
    // A short name stands for the parent's, which has been checked.
    return Mapping.isFieldName(atRoot ? key : "parent." + key) && UnicodeUtil.validUTF16String(key);
  }

  private static void requireDepth(Parent parent, String path) {
    if (parent.depth >= MAX_DEPTH) {
      throw ApiException.badRequest(
          "Limit of mapping depth [%d] has been exceeded by [%s]".formatted(MAX_DEPTH, path));
    }
  }
}
