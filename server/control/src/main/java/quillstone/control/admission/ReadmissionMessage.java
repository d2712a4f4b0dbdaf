package quillstone.control.admission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** How a restarted controller learns what it may have forgotten. */
sealed interface ReadmissionMessage {
  Protocol<ReadmissionMessage> PROTOCOL =
      new Protocol<>(4, Protocol.Traffic.CONTROL, Codec.of(ReadmissionMessage.class));

  /** The nonce is new in each life, so that every answer was given after the restart. */
  @Tag(1)
  record Question(long nonce) implements ReadmissionMessage {}

  /**
   * Where a controller's log stands, and whether it has been admitted itself.
   *
   * @param writtenOff those that an operator told it were lost, and that it has not heard from
   *     since
   * @param hears the other controllers that it has heard from lately
   * @param led whether it follows a leader or is one
   * @param voters by its log. An earlier release names none, and has the founders
   * @param token for a {@link Farewell}, or 0 from a release that keeps none
   * @param farewell that of the asker's last life, or of this one
   */
  @Tag(2)
  record Answer(
      long nonce,
      long cluster,
      long term,
      Position end,
      boolean admitted,
      List<NodeId> writtenOff,
      List<NodeId> hears,
      boolean led,
      @Added(1) List<NodeId> voters,
      @Added(2) long token,
      @Added(3) @Nullable Floor farewell)
      implements ReadmissionMessage {}

  /** The most that the sender has promised. It stops, and will promise no more in this life. */
  @Tag(3)
  record Farewell(long token, Floor floor) implements ReadmissionMessage {}
}
