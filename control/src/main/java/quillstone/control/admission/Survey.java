package quillstone.control.admission;

import quillstone.control.log.Position;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** How a restarted controller learns what it may have forgotten. */
sealed interface Survey {
  Protocol<Survey> PROTOCOL = new Protocol<>(4, Protocol.Traffic.CONTROL, Codec.of(Survey.class));

  /** The nonce is new in each life, so that every answer was given after the restart. */
  @Tag(1)
  record Question(long nonce) implements Survey {}

  /** Where a controller's log stands, and whether it has been admitted itself. */
  @Tag(2)
  record Answer(long nonce, long cluster, long term, Position end, boolean admitted)
      implements Survey {}
}
