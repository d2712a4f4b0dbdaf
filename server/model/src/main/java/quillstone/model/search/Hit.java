package quillstone.model.search;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Stamp;

/**
 * One document found.
 *
 * @param version the {@code _version} that clients see
 * @param score NaN when the sort does not need it
 * @param source the wanted part of the source as a JSON object, or empty if none was wanted
 * @param stamp that of its version, where a hit and its text are sent apart, and otherwise null
 */
public record Hit(
    int shard,
    String id,
    long version,
    float score,
    List<Value> sortValues,
    byte[] source,
    Map<String, List<String>> highlights,
    @Nullable Stamp stamp) {
  public Hit(
      int shard,
      String id,
      long version,
      float score,
      List<Value> sortValues,
      byte[] source,
      Map<String, List<String>> highlights) {
    this(shard, id, version, score, sortValues, source, highlights, null);
  }

  /** Only stamps can tell, since several writes may have one {@code version}. */
  public boolean isSameVersion(Hit other) {
    return Objects.equals(stamp, other.stamp) && version == other.version;
  }

  Hit inShard(int other) {
    return new Hit(other, id, version, score, sortValues, source, highlights, stamp);
  }

  public boolean awaitsText() {
    return stamp != null;
  }

  /** It then has no stamp. */
  public Hit withTextOf(Hit other) {
    return new Hit(shard, id, version, score, sortValues, other.source, other.highlights);
  }

  /** About the length of its source, snippets and sort values. */
  public long textBytes() {
    long bytes = source.length + Value.textBytes(sortValues);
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
