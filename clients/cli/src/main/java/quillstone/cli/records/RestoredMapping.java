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
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Manifest;

/**
 * The mapping that a backup is restored into: its own, or another from a file.
 *
 * @param definition as an index is created with it
 * @param format that of the backup, since earlier ones say less of their mapping
 */
record RestoredMapping(JsonNode definition, String file, boolean isOther, int format) {
  private static final int FIRST_WITH_SETTINGS = 2;
  private static final int FIRST_WITH_RULES = 4;

  static RestoredMapping ownOf(BackupFolder folder, Manifest backup) {
    return new RestoredMapping(backup.mapping(), folder.mapping(), false, backup.format());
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
          Manifest.FORMAT);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Fails if a document of the backup that is not taken down does not fit another mapping. It gives
   * that with the fields which the documents add, or null if they add none.
   *
   * <p>The first value of a field decides its type. So fields are added in the backup's order,
   * which is the same for every command, and the index must get them before any document.
   */
  @Nullable Mapping grownBy(Backup backup, IdSet takenDown, JsonNode start)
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
                takenDown,
                put -> {
                  if (growth.lacksFieldsOf(put)) {
                    adding.add(shard);
                  }
                }));
    for (int shard : adding) {
      checkPuts(backup, shard, takenDown, growth::admit);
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

  private void checkPuts(Backup backup, int shard, IdSet takenDown, Consumer<Write> check)
      throws IOException, InterruptedException {
    backup.read(
        shard,
        (_, bundle) -> {
          for (Write write : bundle.writes()) {
            try {
              if (write.action() == Action.PUT && !takenDown.has(write.id())) {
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
    boolean whole = !isOther && format >= FIRST_WITH_RULES;
    boolean grown = hasGrownInto(actual);
    String rule = differingRule(parse(actual), parse(definition), whole);
    Map<String, JsonNode> fields = fieldsOf(actual);
    if (grown ? whole && !haveTheirOptions(fields) : !fields.equals(fieldsOf(definition))) {
      throw new IOException(
          "this cluster has other fields than the %s: create it with --mapping %s%s"
              .formatted(
                  isOther ? "file" : "backup",
                  file,
                  isOther ? "" : ", or give its own mapping to restore --mapping"));
    }
    if (rule != null) {
      throw new IOException(
          "this cluster's mapping differs from the %s's in [%s]: create it with --mapping %s"
              .formatted(isOther ? "file" : "backup", rule, file));
    }
    if ((grown ? whole : format >= FIRST_WITH_SETTINGS)
        && !settingsOf(actual).equals(settingsOf(definition))) {
      throw new IOException(
          "this cluster has other settings than the %s, such as k1 or b: create it with --mapping %s"
              .formatted(isOther ? "file" : "backup", file));
    }
  }

  /** A field may have gained further subfields. */
  private boolean haveTheirOptions(Map<String, JsonNode> fields) {
    return fieldsOf(definition).entrySet().stream()
        .allMatch(
            field -> {
              ObjectNode wanted = field.getValue().deepCopy();
              if (!(fields.get(field.getKey()) instanceof ObjectNode found)) {
                return false;
              }
              found
                  .withObjectProperty("fields")
                  .retain(
                      wanted
                          .withObjectProperty("fields")
                          .propertyStream()
                          .map(Map.Entry::getKey)
                          .toList());
              return found.equals(wanted);
            });
  }

  /**
   * Names what the two say differently, besides their fields and settings.
   *
   * @param whole false if only what they hide must agree
   */
  private static @Nullable String differingRule(Mapping actual, Mapping wanted, boolean whole) {
    FieldRules has = actual.rules();
    FieldRules needs = wanted.rules();
    if (!Set.copyOf(has.hidden()).equals(Set.copyOf(needs.hidden()))) {
      return "_source.excludes";
    }
    if (!whole) {
      return null;
    }
    if (!Set.copyOf(actual.disabled()).equals(Set.copyOf(wanted.disabled()))) {
      return "enabled";
    }
    if (Stream.of(Set.of(""), has.objects().keySet(), needs.objects().keySet())
        .flatMap(Set::stream)
        .map(object -> object.isEmpty() ? "member" : object + ".member")
        .anyMatch(path -> has.at(path) != needs.at(path))) {
      return "dynamic";
    }
    if (!LateFields.of(actual).onceUnmapped().containsAll(LateFields.of(wanted).onceUnmapped())) {
      return "once_unmapped";
    }
    return has.options().equals(needs.options()) ? null : "dynamic_templates, or another option";
  }

  /**
   * A restore analyzes the sources again, so the index may have another reading than the backup.
   */
  private static JsonNode settingsOf(JsonNode definition) {
    return MappingJson.flatSettings(Options.of("mapping", definition).object("settings"))
        .without(
            List.of(
                ReadingSetting.KEY,
                "mapping.added_fields",
                "mapping.late_fields",
                "mapping.once_unmapped",
                "mapping.checked_fields"));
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
