package quillstone.records.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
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
 */
public record Manifest(
    int format,
    String collection,
    @Nullable Origin origin,
    String began,
    int shards,
    JsonNode mapping,
    @Nullable Map<String, String> settings,
    List<Part> parts) {
  public static final int FORMAT = 3;

  /** One shard's file. */
  public record Part(String sha256, long documents, long deletions, long takedowns) {}

  /** Tells this backup from any other. */
  public String fingerprint() {
    return UUID.nameUUIDFromBytes(
            (began + parts.stream().map(Part::sha256).toList()).getBytes(UTF_8))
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
