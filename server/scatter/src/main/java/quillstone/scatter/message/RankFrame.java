package quillstone.scatter.message;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;

/**
 * What many rankings of one tick have in common: all of a search but its query, and the totals of
 * the fields that it scores. Immutable.
 */
final class RankFrame {
  /** The search has {@link #NO_QUERY}, and the fields are in order of name. */
  private record Content(Search search, Map<String, Statistics.Field> totals) {}

  private record Decoded(Content content, List<String> fields) {}

  private static final Query NO_QUERY = new Query.MatchNone();
  private static final Codec<Content> CONTENT = Codec.of(Content.class);

  static final Codec<RankFrame> CODEC =
      Codec.of((out, frame) -> out.bytes(frame.bytes), in -> of(in.bytes()));

  /** Most ticks use the same few. Threads may race on it, which an immutable frame survives. */
  private static final @Nullable RankFrame[] RECENT = new RankFrame[64];

  private static final int MAX_KEPT_BYTES = 1024;

  private final byte[] bytes;
  private final int hash;

  /** Null until it is needed, since a node decodes a long frame only if it has room for it. */
  private volatile @Nullable Decoded decoded;

  private RankFrame(byte[] bytes, int hash) {
    this.bytes = bytes;
    this.hash = hash;
  }

  static RankFrame of(Task.Rank rank) {
    var content =
        new Content(with(NO_QUERY, rank.search()), new TreeMap<>(rank.statistics().fields()));
    return of(CONTENT.encode(content));
  }

  private static RankFrame of(byte[] bytes) {
    int hash = Arrays.hashCode(bytes);
    int slot = Math.floorMod(hash, RECENT.length);
    RankFrame frame = RECENT[slot];
    if (frame == null || !Arrays.equals(frame.bytes, bytes)) {
      frame = new RankFrame(bytes, hash);
      RECENT[slot] = bytes.length <= MAX_KEPT_BYTES ? frame : null;
    }
    return frame;
  }

  /** The fields that have totals. */
  List<String> fields() {
    return decoded().fields;
  }

  int encodedBytes() {
    return bytes.length;
  }

  Task.Rank around(Query query, Map<Query.Term, Long> holders, ScoreFloor floor) {
    Content content = decoded().content;
    return new Task.Rank(
        with(query, content.search), new Statistics(content.totals, holders), floor);
  }

  private Decoded decoded() {
    Decoded known = decoded;
    if (known == null) {
      Content content = CONTENT.decode(bytes);
      known = new Decoded(content, List.copyOf(content.totals.keySet()));
      decoded = known;
    }
    return known;
  }

  /** A search's own statistics are left out, since its task has them. */
  private static Search with(Query query, Search rest) {
    return rest.forShards(query, rest.fetch());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RankFrame frame && Arrays.equals(bytes, frame.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
