package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.PutValidator;
import quillstone.api.mapping.ReadingSetting;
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
record RestoredMapping(JsonNode definition, String file, boolean isOther, boolean knowsSettings) {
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
          definition.set("settings", MappingJson.formatSettings(mapping)),
          file.toString(),
          true,
          true);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Fails if a document of the backup does not fit another mapping. It gives that with the fields
   * which the documents add, or null if they add none.
   *
   * <p>The first value of a field decides its type. So fields are added in the backup's order,
   * which is the same for every command, and the index must get them before any document.
   */
  @Nullable Mapping grownBy(Backup backup, JsonNode start)
      throws IOException, InterruptedException {
    if (!isOther) {
      return null;
    }
    var growth = new Growth(parse(start));
    var adding = new ConcurrentSkipListSet<Integer>();
    ParallelWork.forEach(
        backup.manifest().shards(),
        ParallelWork.localParallel(),
        shard ->
            checkPuts(
                backup,
                shard,
                put -> {
                  if (growth.lacksFieldsOf(put)) {
                    adding.add(shard);
                  }
                }));
    for (int shard : adding) {
      checkPuts(backup, shard, growth::admit);
    }
    return adding.isEmpty() ? null : growth.mapping;
  }

  /** A mapping that gains documents' fields. While it gains none, any thread may use it. */
  private static final class Growth {
    Mapping mapping;
    PutValidator puts;

    Growth(Mapping start) {
      mapping = start;
      puts = new PutValidator(start);
    }

    boolean lacksFieldsOf(Write put) {
      return PutValidator.awaitsFields(puts.checkRestored(put, false));
    }

    void admit(Write put) {
      if (lacksFieldsOf(put)) {
        mapping = PutValidator.extendedFor(mapping, List.of(put));
        puts = new PutValidator(mapping);
      }
    }
  }

  private void checkPuts(Backup backup, int shard, Consumer<Write> check)
      throws IOException, InterruptedException {
    backup.read(
        shard,
        (_, bundle) -> {
          for (Write write : bundle.writes()) {
            try {
              if (write.action() == Action.PUT) {
                check.accept(write);
              }
            } catch (ApiException e) {
              throw new IOException(
                  Terminal.safe(
                      "[%s] does not fit %s: %s".formatted(write.id(), file, e.getMessage())),
                  e);
            }
          }
        });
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
    if (knowsSettings && !settingsOf(actual).equals(settingsOf(definition))) {
      throw new IOException(
          "this cluster has other settings than the %s, such as k1 or b: create it with --mapping %s"
              .formatted(isOther ? "file" : "backup", file));
    }
  }

  /**
   * A restore analyzes the sources again, so the index may have another reading than the backup.
   */
  private static JsonNode settingsOf(JsonNode definition) {
    return MappingJson.flatSettings(Options.of("mapping", definition).object("settings"))
        .without(List.of(ReadingSetting.KEY, "mapping.late_fields", "mapping.checked_fields"));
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
        ObjectNode field = property.getValue().<ObjectNode>deepCopy().without("properties");
        // 5c2822c0 gave a field no such default.
        if (field.path("search_quote_analyzer").asText().equals("default_search_quoted")) {
          field.remove("search_quote_analyzer");
        }
        fields.put(path, field);
      }
      addFields(property.getValue(), path + ".", fields);
    }
  }
}
