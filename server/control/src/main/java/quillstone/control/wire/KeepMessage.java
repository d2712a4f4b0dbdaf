package quillstone.control.wire;

import quillstone.control.log.Position;
import quillstone.control.state.KeptState;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** How a node that has changed the catalog learns that data nodes have stored the change. */
public sealed interface KeepMessage {
  Protocol<KeepMessage> PROTOCOL =
      new Protocol<>(10, Protocol.Traffic.BULK, Codec.of(KeepMessage.class));

  /** Asks a data node to store the state at this position, or a later one. */
  @Tag(1)
  record Keep(long number, Position position) implements KeepMessage {}

  /** It is on that node's disk. */
  @Tag(2)
  record Kept(long number) implements KeepMessage {}

  /** That node has yet to hear of the state. It may be cut off from the controllers. */
  @Tag(3)
  record Behind(long number) implements KeepMessage {}

  /** Answers that with the state itself. */
  @Tag(4)
  record Offer(KeptState state) implements KeepMessage {}
}
