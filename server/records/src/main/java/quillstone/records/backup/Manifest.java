package quillstone.records.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexJson;
import quillstone.model.schema.LineageIdentity;

/**
 * The file that seals a backup. Without it a folder is no backup.
 *
 * @param origin null in format 1
 * @param began every write acknowledged before this time is in the backup
 * @param settings those of the cluster that an operator had set. Null before format 3
 * @param parts one for each shard, in order
 * @param index the identity of the index. Null before format 4
 * @param base null unless the backup is incremental
 */
public record Manifest(
    int format,
    String collection,
    @Nullable Origin origin,
    String began,
    int shards,
    JsonNode mapping,
    @Nullable Map<String, String> settings,
    List<Part> parts,
    @Nullable String index,
    @Nullable Base base) {
  /** The latest, and the first that has a checksum of its own. */
  public static final int FORMAT = 6;

  /** Until then a cluster had only the index that it was created with. */
  private static final int LAST_FORMAT_OF_SOLE_INDICES = 2;

  /**
   * One shard's files. The counts include what an incremental backup leaves to its base.
   *
   * @param versionsSha256 of its {@link VersionList}. Null before format 4
   * @param attempt what the names of its files have. Null for the first attempt in a folder
   */
  public record Part(
      String sha256,
      long documents,
      long deletions,
      long takedowns,
      @Nullable String versionsSha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String attempt) {
    public Part {
      if (attempt != null && !attempt.matches("[0-9a-f]{16}")) {
        throw new IllegalArgumentException("[attempt] is not what a backup gives");
      }
    }
  }

  /**
   * The backup that has the writes which this one leaves out.
   *
   * @param path from this one's folder
   */
  public record Base(String path, String fingerprint) {}

  /** Tells this backup from any other. */
  public String fingerprint() {
    return UUID.nameUUIDFromBytes(
            (began
                    + parts.stream()
                        .map(
                            part ->
                                part.sha256 + Objects.requireNonNullElse(part.versionsSha256, ""))
                        .toList())
                .getBytes(UTF_8))
        .toString();
  }

  /** What a cluster that is restored from it descends from, even if that has no name. */
  public List<String> clusters() {
    return origin == null ? List.of(LineageIdentity.UNKNOWN_CLUSTER) : origin.clusters();
  }

  /** That of its index's lineage. An earlier release recorded none, so its backups tell less. */
  public LineageIdentity identity() {
    if (origin != null && !origin.lineage().isEmpty()) {
      return origin.lineage();
    }
    LineageIdentity vague = LineageIdentity.ofSomeIndexOf(clusters());
    if (origin != null && index != null) {
      return LineageIdentity.ofIndex(origin.cluster(), IndexJson.idIn(index)).plus(vague);
    }
    if (origin != null && format <= LAST_FORMAT_OF_SOLE_INDICES) {
      return clusters().stream()
          .filter(cluster -> !cluster.equals(LineageIdentity.UNKNOWN_CLUSTER))
          .map(cluster -> LineageIdentity.ofIndex(cluster, 0))
          .reduce(vague, LineageIdentity::plus);
    }
    return LineageIdentity.ofBackup(fingerprint()).plus(vague);
  }

  /** The marks of which a list or a standby must have one. See {@link Origin#relatives}. */
  public LineageIdentity relatives() {
    return origin == null || origin.lineage().isEmpty() ? identity() : origin.relatives();
  }

  public long total(ToLongFunction<Part> count) {
    return parts.stream().mapToLong(count).sum();
  }
}
