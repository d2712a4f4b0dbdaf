package quillstone.api.search;

import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.Limits;
import quillstone.model.wire.Codec;

/**
 * A point in time. It fixes the collection and the meaning of {@code now}, and no document: a
 * frozen one would outlive its takedown.
 */
record PitId(WalkTarget index, long nowMillis) {
  static final String KEEP_ALIVE = "keep_alive";

  private static final Codec<PitId> CODEC = Codec.of(PitId.class);

  /** The one that a search's body names, if any. */
  static @Nullable PitId of(Options body) {
    if (body.node("pit") == null) {
      return null;
    }
    Options pit = body.object("pit");
    var _ = pit.timeout(KEEP_ALIVE, Limits.TIMEOUT);
    PitId id = parse(pit.required("id"));
    pit.finish();
    return id;
  }

  static PitId parse(String text) {
    return OpaqueIds.read(CODEC, text, "pit_id");
  }

  String text() {
    return OpaqueIds.write(CODEC, this);
  }
}
