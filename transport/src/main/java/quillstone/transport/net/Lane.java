package quillstone.transport.net;

import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Tag;

/** One of the connections between two nodes. A large message delays only its own lane. */
enum Lane {
  @Tag(0)
  CONTROL(8 << 20),
  @Tag(1)
  SEARCH(32 << 20),
  @Tag(2)
  BULK(128 << 20);

  /** While this much waits for one peer, further messages to it are dropped. */
  final int maxQueuedBytes;

  Lane(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  static Lane of(Protocol<?> protocol) {
    return switch (protocol.traffic()) {
      case CONTROL -> CONTROL;
      case SEARCH -> SEARCH;
      case CHANGES, BULK -> protocol.urgent() ? CONTROL : BULK;
    };
  }
}
