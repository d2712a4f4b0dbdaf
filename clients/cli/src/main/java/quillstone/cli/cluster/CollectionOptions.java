package quillstone.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.api.mapping.MappingJson;
import quillstone.cli.text.TextLines;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.FieldRules.Dynamic;
import quillstone.model.schema.Mapping;

/** The options that define the collection. They count only when a cluster is created. */
final class CollectionOptions {
  @Option(names = "--collection", paramLabel = "NAME", description = "The collection's name.")
  String name = "archive";

  @Option(names = "--shards", paramLabel = "S", description = "How many shards the collection has.")
  int shards = 12;

  @Option(
      names = "--copysets",
      paramLabel = "N",
      description =
          "About how many pairs of peers each node shares its shards with. 0 gives 3 from 9 to 199 data nodes, and otherwise 1.")
  int copysets = 0;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description = "The fields, as OpenSearch mapping JSON.")
  @Nullable Path mapping;

  @Option(
      names = "--restoring",
      description =
          "The cluster is for the command restore. Until that ends, it refuses puts and deletes that have no version.")
  boolean restoring;

  /** The content of each mapping file. A pipe can be read only once. */
  private final Map<Path, byte[]> contents = new HashMap<>();

  /**
   * The collection that they define.
   *
   * @param exists whether the cluster does, so that an earlier release may have accepted the file
   */
  CollectionSpec spec(boolean exists) throws IOException {
    if (!name.matches("[a-z0-9][a-z0-9_.-]{0,254}")) {
      throw new IllegalArgumentException(
          "a collection's name is lower-case letters, digits, '_', '.' and '-', and starts with a letter or digit");
    }
    if (copysets < 0) {
      throw new IllegalArgumentException("--copysets must be 0 or more");
    }
    return new CollectionSpec(
        name, shards, mapping == null ? Mapping.DEFAULT : read(mapping, exists || restoring));
  }

  byte[] mappingJson(Path file) throws IOException {
    byte[] json = contents.get(file);
    if (json == null) {
      json = (String.join("\n", TextLines.readAll(file)) + "\n").getBytes(UTF_8);
      contents.put(file, json);
    }
    return json;
  }

  boolean hasMappingOf(Path file) throws IOException {
    // The same text needs no reading, which may be stricter than when the cluster was created.
    return (mapping != null && Arrays.equals(mappingJson(mapping), mappingJson(file)))
        || spec(true).mapping().equals(read(file, true));
  }

  private Mapping read(Path file, boolean stored) throws IOException {
    try {
      byte[] json = mappingJson(file);
      return stored ? MappingJson.parseStored(json, Dynamic.FALSE) : MappingJson.parse(json);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
