package quillstone.transport.net;

import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Tag;

/** A class of traffic, which shares no connection or budget with the larger messages of another. */
enum Lane {
  @Tag(0)
  CONTROL(8 << 20, HeapShare.CONTROL_LINKS),
  @Tag(1)
  SEARCH(32 << 20, HeapShare.SEARCH_LINKS),
  @Tag(2)
  BULK(128 << 20, HeapShare.BULK_LINKS);

  /** While this much waits for one peer, further messages to it are dropped. */
  final int maxQueuedBytes;

  /** What may wait for all peers together. */
  final HeapShare share;

  Lane(int maxQueuedBytes, HeapShare share) {
    this.share = share;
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
