package quillstone.transport.net;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import quillstone.model.cluster.NodeId;

/** The one process that this node talks with under each name. Thread-safe. */
final class PeerProcesses {
  private final Map<NodeId, PeerProcess> byName = new HashMap<>();

  /**
   * Gives the name, and the channel, to the process at the far end, unless a live one has the name.
   * Returns whichever has it now.
   */
  synchronized PeerProcess claim(Introduction peer, Channel channel) {
    PeerProcess holder = byName.get(peer.name());
    if (holder != null && !holder.is(peer)) {
      if (holder.isLive()) {
        return holder;
      }
      holder.hangUp();
      holder = null;
    }
    if (holder == null) {
      holder = new PeerProcess(peer);
      byName.put(peer.name(), holder);
    }
    holder.add(channel);
    return holder;
  }

  /** A process that was paused and then replaced would keep its connections for ever. */
  synchronized void hangUpUnlessAt(NodeId name, Address address) {
    PeerProcess holder = byName.get(name);
    if (holder != null && !holder.address().equals(address)) {
      holder.hangUp();
    }
  }
}
