package quillstone.records.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The last file that a backup writes. Without it a folder is no backup.
 *
 * @param began every write acknowledged before this time is in the backup
 * @param parts one for each shard, in order
 */
public record Manifest(
    int format, String collection, String began, int shards, JsonNode mapping, List<Part> parts) {
  public static final int FORMAT = 1;

  /** One shard's file. */
  public record Part(String sha256, long documents, long deletions, long takedowns) {}

  public long total(ToLongFunction<Part> count) {
    return parts.stream().mapToLong(count).sum();
  }
}
