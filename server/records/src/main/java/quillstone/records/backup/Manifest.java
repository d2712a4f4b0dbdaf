package quillstone.records.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The last file that a backup writes. Without it a folder is no backup.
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
  public static final int FORMAT = 4;

  /**
   * One shard's files. The counts include what an incremental backup leaves to its base.
   *
   * @param versionsSha256 of its {@link VersionList}. Null before format 4
   */
  public record Part(
      String sha256,
      long documents,
      long deletions,
      long takedowns,
      @Nullable String versionsSha256) {}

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
  public List<String> lineage() {
    return origin == null ? List.of("unknown") : origin.lineage();
  }

  public long total(ToLongFunction<Part> count) {
    return parts.stream().mapToLong(count).sum();
  }
}
