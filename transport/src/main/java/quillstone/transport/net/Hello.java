package quillstone.transport.net;

import java.nio.ByteBuffer;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;

/**
 * The first frame of a connection.
 *
 * @param to guards against an address that has passed to another node
 * @param address where the caller listens
 */
record Hello(NodeId from, NodeId to, Address address, Lane lane) {
  /** The version of everything that nodes send each other. It comes first, in every version. */
  static final int WIRE_VERSION = 3;

  private static final Codec<Hello> CODEC = Codec.of(Hello.class);

  ByteBuffer toFrame() {
    return Frames.encode(WIRE_VERSION, CODEC, this);
  }

  static Hello read(WireReader in) {
    long version = in.number();
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "the caller speaks wire version " + version + ", and this node speaks " + WIRE_VERSION);
    }
    return CODEC.read(in);
  }
}
