package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Request;

/** Sends each peer one request, however much there is to tell it. */
final class Post {
  private final Level sender;
  private final Loop loop;
  private final Network.Port<Request> leaves;
  private final Network.Port<Request> relays;
  private final List<Outbox> filled = new ArrayList<>();

  Post(Level sender, Loop loop, Network network) {
    this.loop = loop;
    this.sender = sender;
    this.leaves = network.port(Level.LEAF.requests());
    this.relays = network.port(Level.RELAY.requests());
  }

  /** The caller must put something in it. */
  Outbox to(Peer peer) {
    if (peer.outbox().isEmpty()) {
      peer.outbox().open(loop.nanos());
      filled.add(peer.outbox());
    }
    return peer.outbox();
  }

  void sendUrgent() {
    sendUrgentOrOlderThan(Long.MAX_VALUE);
  }

  void sendUrgentOrOlderThan(long ageNanos) {
    long nowNanos = loop.nanos();
    for (Outbox outbox : filled) {
      if (outbox.isUrgent() || outbox.ageNanos(nowNanos) >= ageNanos) {
        send(outbox);
      }
    }
    filled.removeIf(Outbox::isEmpty);
  }

  private void send(Outbox outbox) {
    Target target = outbox.target();
    (target.level() == Level.LEAF ? leaves : relays).send(target.node(), outbox.take(sender));
  }
}
