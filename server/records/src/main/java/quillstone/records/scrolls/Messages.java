package quillstone.records.scrolls;

import java.util.List;
import quillstone.api.search.ScrollLists.Piece;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** What coordinators ask of a {@link ListKeeper}. Each request may be repeated. */
final class Messages {
  static final Protocol<Ask> ASK = new Protocol<>(46, Protocol.Traffic.BULK, Codec.of(Ask.class));
  static final Protocol<Reply> REPLY =
      new Protocol<>(47, Protocol.Traffic.BULK, Codec.of(Reply.class));

  private Messages() {}

  sealed interface Ask {
    @Tag(1)
    record Keep(long call, long token, int number, Piece piece) implements Ask {}

    @Tag(2)
    record Read(long call, long token, int from, int count) implements Ask {}

    /** It has no reply. */
    @Tag(3)
    record Drop(long token) implements Ask {}
  }

  /** Unless it is done, the keeper has no room for the piece, or no such ids. */
  record Reply(long call, boolean done, List<String> ids) {}
}
