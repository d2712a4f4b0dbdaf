package quillstone.transport.net;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;

/**
 * The caller's first frame. It sends no other until it has the {@link Answer}.
 *
 * @param to guards against an address that has passed to another node
 * @param lane null for a connection between {@linkplain LoopPairing two loops}
 */
record Hello(Introduction from, NodeId to, @Nullable Lane lane) {
  /** The version of everything that nodes send each other. It comes first, in every version. */
  static final int WIRE_VERSION = 6;

  private static final Codec<Hello> CODEC = Codec.of(Hello.class);

  /**
   * The listener's first frame.
   *
   * @param nameHolder where another live process with the caller's name listens, if one does
   */
  record Answer(Introduction from, @Nullable Address nameHolder) {
    private static final Codec<Answer> CODEC = Codec.of(Answer.class);

    ByteBuffer toFrame() {
      return Frames.encode(WIRE_VERSION, CODEC, this);
    }

    static Answer read(WireReader in) {
      readVersion(in);
      return CODEC.read(in);
    }
  }

  ByteBuffer toFrame() {
    return Frames.encode(WIRE_VERSION, CODEC, this);
  }

  static Hello read(WireReader in) {
    readVersion(in);
    return CODEC.read(in);
  }

  private static void readVersion(WireReader in) {
    long version = in.number();
    if (version != WIRE_VERSION) {
      throw new MalformedException(
          "the peer speaks wire version " + version + ", and this node speaks " + WIRE_VERSION);
    }
  }
}
