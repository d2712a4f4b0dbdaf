package quillstone.scatter.dispatch;

import java.util.ArrayList;
import java.util.List;
import quillstone.model.runtime.Network;
import quillstone.scatter.message.Level;
import quillstone.scatter.message.Request;

/** Sends each peer one request, however much there is to tell it. */
final class Post {
  private final Level sender;
  private final Network.Port<Request> leaves;
  private final Network.Port<Request> relays;
  private final List<Outbox> filled = new ArrayList<>();

  Post(Level sender, Network network) {
    this.sender = sender;
    this.leaves = network.port(Level.LEAF.requests());
    this.relays = network.port(Level.RELAY.requests());
  }

  /** The caller must put something in it. */
  Outbox to(Peer peer) {
    if (peer.outbox().isEmpty()) {
      filled.add(peer.outbox());
    }
    return peer.outbox();
  }

  boolean isEmpty() {
    return filled.isEmpty();
  }

  void sendUrgent() {
    for (Outbox outbox : filled) {
      if (outbox.isUrgent()) {
        send(outbox);
      }
    }
    filled.removeIf(Outbox::isEmpty);
  }

  void sendAll() {
    filled.forEach(this::send);
    filled.clear();
  }

  private void send(Outbox outbox) {
    Target target = outbox.target();
    (target.level() == Level.LEAF ? leaves : relays).send(target.node(), outbox.take(sender));
  }
}
