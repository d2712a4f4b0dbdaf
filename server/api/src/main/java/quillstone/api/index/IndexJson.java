package quillstone.api.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/** An index's definition in OpenSearch's JSON, as far as that is more than its mapping. */
public final class IndexJson {
  /** Every shard has three replicas, whatever these say. */
  private static final List<String> REPLICAS =
      List.of("number_of_replicas", "auto_expand_replicas");

  /**
   * Those that describe one index, and are no part of another that is made from its description.
   */
  private static final List<String> IDENTITY =
      List.of("uuid", "provided_name", "creation_date", "version.created", "lineage");

  private static final String SHARDS = "number_of_shards";

  /** What a request to create an index asks for. */
  record Definition(CollectionSpec spec, Options aliases) {}

  private IndexJson() {}

  /** Tells an index from every other of the same cluster, whatever their names. */
  public static String uuidOf(CollectionEntry entry) {
    return HexFormat.of().toHexDigits(entry.id())
        + HexFormat.of().toHexDigits(entry.createdMillis());
  }

  /** The id of the index that has this UUID. */
  public static int idIn(String uuid) {
    return HexFormat.fromHexDigits(uuid, 0, 2 * Integer.BYTES);
  }

  static Definition parse(String name, byte[] body, Function<byte[], Mapping> reader) {
    Options root = Options.parse("create index", body);
    ObjectNode settings = MappingJson.flatSettings(root.object("settings"));
    int shards = (int) Options.of("settings", settings).number(SHARDS, 1, 1, ShardSet.MAX_SHARDS);
    settings.remove(SHARDS);
    settings.remove(REPLICAS).remove(IDENTITY);
    ObjectNode rest = JsonNodeFactory.instance.objectNode().set("settings", settings);
    JsonNode mappings = root.node("mappings");
    if (mappings != null) {
      rest.set("mappings", mappings);
    }
    Options aliases = root.object("aliases");
    root.finish();
    try {
      return new Definition(
          new CollectionSpec(name, shards, reader.apply(rest.toString().getBytes(UTF_8))), aliases);
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, "mapper_parsing_exception", String.valueOf(e.getMessage()));
    }
  }

  static boolean definesAnalysis(byte[] body) {
    return MappingJson.flatSettings(Options.parse("create index", body).object("settings"))
        .propertyStream()
        .anyMatch(setting -> setting.getKey().startsWith("analysis."));
  }

  /** What the body of {@code PUT _settings} asks of a mapping. */
  static ObjectNode settingsIn(byte[] body) {
    Options root = Options.parse("settings", body);
    boolean wrapped = root.node("settings") != null;
    ObjectNode settings = MappingJson.flatSettings(wrapped ? root.object("settings") : root);
    if (wrapped) {
      root.finish();
    }
    if (settings.has(SHARDS)) {
      throw ApiException.badRequest("[" + SHARDS + "] can only change by a reindex");
    }
    return settings.remove(REPLICAS);
  }

  /** A description that {@code GET /{index}} gave, less all that is no part of the mapping. */
  public static JsonNode mappingIn(JsonNode described) {
    ObjectNode mapping = described.<ObjectNode>deepCopy().without("aliases");
    if (mapping.path("settings").path("index") instanceof ObjectNode index) {
      index.remove(REPLICAS).remove(IDENTITY).remove(SHARDS);
      if (index.isEmpty()) {
        mapping.remove("settings");
      }
    }
    return mapping;
  }

  /** The same of the index itself. */
  public static JsonNode mappingOf(CollectionEntry entry) {
    return mappingIn(
        JsonNodeFactory.instance
            .objectNode()
            .putRawValue(
                "mappings",
                new RawValue(new String(MappingJson.format(entry.spec().mapping()), UTF_8)))
            .set("settings", settingsOf(entry)));
  }

  static ObjectNode settingsOf(CollectionEntry entry) {
    ObjectNode settings = MappingJson.formatSettings(entry.spec().mapping());
    settings
        .withObjectProperty("index")
        .put(SHARDS, Integer.toString(entry.spec().shardCount()))
        .put("number_of_replicas", "2")
        .put("uuid", uuidOf(entry))
        .put("provided_name", entry.name())
        .put("creation_date", Long.toString(entry.createdMillis()))
        .put("lineage", Integer.toString(entry.lineage()));
    return settings;
  }

  /** Writes the field {@code aliases}, with those that are wanted. */
  static void writeAliases(JsonGenerator json, CollectionEntry entry, Predicate<String> wanted)
      throws IOException {
    json.writeObjectFieldStart("aliases");
    for (var named : entry.aliases().entrySet()) {
      if (wanted.test(named.getKey())) {
        Alias alias = named.getValue();
        json.writeObjectFieldStart(named.getKey());
        if (!alias.filter().isEmpty()) {
          Response.writeRawField(json, "filter", alias.filter().getBytes(UTF_8));
        }
        if (alias.writeIndex() != null) {
          json.writeBooleanField("is_write_index", alias.writeIndex());
        }
        json.writeEndObject();
      }
    }
    json.writeEndObject();
  }
}
