package quillstone.model.runtime;

import quillstone.model.wire.Codec;

/**
 * A family of messages with one receiver on each node.
 *
 * @param id unique among protocols: 1 to 19 control, 20 to 39 replication, 40 to 59 search, 60 to
 *     79 administration
 * @param urgent whether its messages are small and must wait behind no large one, whatever they
 *     carry
 */
public record Protocol<M>(int id, Traffic traffic, Codec<M> codec, boolean urgent) {
  /**
   * What a protocol carries. Large messages get their own connection, so that they delay no query.
   */
  public enum Traffic {
    /** Small and urgent: heartbeats, marks, version reads, proofs and acknowledgements. */
    CONTROL,
    /** Queries and their answers. */
    SEARCH,
    /** Changes on their way to a replica. The {@code lag} fault drops these, and only these. */
    CHANGES,
    /** Anything else that may be large, such as documents read for a GET. */
    BULK
  }

  public Protocol(int id, Traffic traffic, Codec<M> codec) {
    this(id, traffic, codec, traffic == Traffic.CONTROL);
  }

  public Protocol {
    if (id < 1 || id > 127) {
      throw new IllegalArgumentException("protocol id " + id + " is outside 1 to 127");
    }
  }
}
