package quillstone.model.search;

import java.util.List;
import java.util.Map;

/**
 * One document found.
 *
 * @param version the {@code _version} that clients see
 * @param score NaN when the sort does not need it
 * @param source the wanted part of the source as a JSON object, or empty if none was wanted
 */
public record Hit(
    int shard,
    String id,
    long version,
    float score,
    List<Value> sortValues,
    byte[] source,
    Map<String, List<String>> highlights) {
  long textBytes() {
    long bytes = source.length;
    if (highlights.isEmpty()) {
      return bytes;
    }
    for (List<String> snippets : highlights.values()) {
      for (String snippet : snippets) {
        bytes += snippet.length();
      }
    }
    return bytes;
  }
}
