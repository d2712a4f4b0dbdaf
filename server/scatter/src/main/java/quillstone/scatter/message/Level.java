package quillstone.scatter.message;

import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** A level of the query path. One node may be all three, so each listens on its own protocols. */
public enum Level {
  @Tag(0)
  COORDINATOR,
  @Tag(1)
  RELAY,
  @Tag(2)
  LEAF;

  private static final Codec<ShardRequest> REQUEST = Codec.of(ShardRequest.class);
  private static final Codec<ShardReply> REPLY = new ReplyFormat();

  /** How requests reach this level: protocol 40 for a leaf, 41 for a relay. */
  public Protocol<ShardRequest> requests() {
    return new Protocol<>(this == LEAF ? 40 : 41, Protocol.Traffic.SEARCH, REQUEST);
  }

  /** How replies reach this level: protocol 42 for a coordinator, 43 for a relay. */
  public Protocol<ShardReply> replies() {
    return new Protocol<>(this == COORDINATOR ? 42 : 43, Protocol.Traffic.SEARCH, REPLY);
  }
}
