package quillstone.replication.message;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;

/** Open ports for several protocols that carry the same messages. */
public final class Ports<M> {
  private final Map<Integer, Network.Port<M>> byId = new HashMap<>();

  public Ports(Network network, List<Protocol<M>> protocols) {
    protocols.forEach(protocol -> byId.put(protocol.id(), network.port(protocol)));
  }

  public void send(Protocol<M> protocol, NodeId to, M message) {
    requireNonNull(byId.get(protocol.id())).send(to, message);
  }
}
