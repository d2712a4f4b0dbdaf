package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.PutValidator;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Manifest;

/**
 * The mapping that a backup is restored into: its own, or another from a file.
 *
 * @param definition as an index is created with it
 */
record RestoredMapping(JsonNode definition, Path file, boolean isOther, boolean knowsSettings) {
  static RestoredMapping ownOf(BackupFolder folder, Manifest backup) {
    return new RestoredMapping(backup.mapping(), folder.mapping(), false, backup.format() > 1);
  }

  static RestoredMapping read(Path file) throws IOException {
    try {
      Mapping mapping =
          MappingJson.parse(String.join("\n", TextLines.readAll(file)).getBytes(UTF_8));
      var json = new ObjectMapper();
      ObjectNode definition =
          json.createObjectNode().set("mappings", json.readTree(MappingJson.format(mapping)));
      return new RestoredMapping(
          definition.set("settings", MappingJson.formatSettings(mapping)), file, true, true);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** Fails, before anything is written, if a document of the backup does not fit. */
  void requireFitOfDocuments(Backup backup, int shards, int parallel)
      throws IOException, InterruptedException {
    var puts = new PutValidator(parse(definition));
    ParallelWork.forEach(
        shards,
        parallel,
        shard ->
            backup.read(
                shard,
                (_, bundle) -> {
                  for (Write write : bundle.writes()) {
                    try {
                      var _ =
                          write.action() == Action.PUT ? puts.checkRestored(write, false) : write;
                    } catch (ApiException e) {
                      throw new IOException(
                          Terminal.safe(
                              "[%s] does not fit %s: %s"
                                  .formatted(write.id(), file, e.getMessage())),
                          e);
                    }
                  }
                }));
  }

  /** Fails unless the index was created with it. That may have gained fields since. */
  void requireFitOfIndex(JsonNode actual) throws IOException {
    if (hasGrownInto(actual)) {
      return;
    }
    if (!fieldsOf(actual).equals(fieldsOf(definition))) {
      throw new IOException(
          "this cluster has other fields than the %s: create it with --mapping %s%s"
              .formatted(
                  isOther ? "file" : "backup",
                  file,
                  isOther ? "" : ", or give its own mapping to restore --mapping"));
    }
    if (knowsSettings && !actual.path("settings").equals(definition.path("settings"))) {
      throw new IOException(
          "this cluster has other settings than the %s, such as k1 or b: create it with --mapping %s"
              .formatted(isOther ? "file" : "backup", file));
    }
  }

  private boolean hasGrownInto(JsonNode actual) {
    return (isOther || !parse(actual).added().isEmpty())
        && parse(actual).continues(parse(definition));
  }

  private static Mapping parse(JsonNode definition) {
    return MappingJson.parseDescribed(definition.toString().getBytes(UTF_8));
  }

  /** By their paths, since f9b1651 nested a field even in a disabled object. */
  private static Map<String, JsonNode> fieldsOf(JsonNode mapping) {
    var fields = new HashMap<String, JsonNode>();
    addFields(mapping.path("mappings"), "", fields);
    return fields;
  }

  private static void addFields(JsonNode object, String prefix, Map<String, JsonNode> fields) {
    for (var property : object.path("properties").properties()) {
      String path = prefix + property.getKey();
      if (property.getValue().has("type")) {
        fields.put(path, property.getValue().<ObjectNode>deepCopy().without("properties"));
      }
      addFields(property.getValue(), path + ".", fields);
    }
  }
}
