package quillstone.model.search;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Condition;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.wire.Added;

/**
 * One document found.
 *
 * @param version the {@code _version} that clients see
 * @param score NaN when the sort does not need it
 * @param source the wanted part of the source as a JSON object, or empty if none was wanted
 * @param stamp that of its version, where a hit and its text are sent apart, and otherwise null
 * @param revision comes with the text, if it was asked for
 * @param routing comes with the text too, if the document has one
 * @param unrouted comes with the revision. See {@link Version#unrouted}
 */
public record Hit(
    int shard,
    String id,
    long version,
    float score,
    List<Value> sortValues,
    byte[] source,
    Map<String, List<String>> highlights,
    @Nullable Stamp stamp,
    @Added(1) Condition.@Nullable Unchanged revision,
    @Added(2) @Nullable String routing,
    @Added(3) boolean unrouted) {
  public Hit(
      int shard,
      String id,
      long version,
      float score,
      List<Value> sortValues,
      byte[] source,
      Map<String, List<String>> highlights) {
    this(shard, id, version, score, sortValues, source, highlights, null, null, null, false);
  }

  /** Whether a read with that routing may have it. It must have its revision. */
  public boolean answersTo(@Nullable String named) {
    return Version.answersTo(named, routing, unrouted);
  }

  /** Only stamps can tell, since several writes may have one {@code version}. */
  public boolean isSameVersion(Hit other) {
    return Objects.equals(stamp, other.stamp) && version == other.version;
  }

  Hit inShard(int other) {
    return new Hit(
        other,
        id,
        version,
        score,
        sortValues,
        source,
        highlights,
        stamp,
        revision,
        routing,
        unrouted);
  }

  public Hit withHighlights(Map<String, List<String>> others) {
    return new Hit(
        shard, id, version, score, sortValues, source, others, stamp, revision, routing, unrouted);
  }

  public boolean awaitsText() {
    return stamp != null;
  }

  /** It then has no stamp. */
  public Hit withTextOf(Hit other) {
    return new Hit(
        shard,
        id,
        version,
        score,
        sortValues,
        other.source,
        other.highlights,
        null,
        other.revision,
        other.routing,
        other.unrouted);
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
