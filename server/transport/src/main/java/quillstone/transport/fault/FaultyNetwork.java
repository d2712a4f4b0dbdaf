package quillstone.transport.fault;

import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;

/** Drops the messages that a cut or a lag forbids. */
public record FaultyNetwork(Network network, Faults faults) implements Network {
  @Override
  public NodeId self() {
    return network.self();
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    Port<M> port = network.port(protocol);
    return (to, message) -> {
      if (!dropsOutgoing(to)) {
        port.send(to, message);
      }
    };
  }

  @Override
  public <M> void listen(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    network.listen(
        protocol,
        loop,
        (from, message) -> {
          if (!dropsIncoming(from, protocol.traffic())) {
            receiver.receive(from, message);
          }
        });
  }

  private boolean dropsOutgoing(NodeId to) {
    for (Fault fault : faults.active()) {
      if (fault instanceof Fault.Cut cut && cut.out() && separates(cut, to)) {
        return true;
      }
    }
    return false;
  }

  private boolean dropsIncoming(NodeId from, Protocol.Traffic traffic) {
    for (Fault fault : faults.active()) {
      boolean drops =
          switch (fault) {
            case Fault.Cut cut -> cut.in() && separates(cut, from);
            case Fault.Lag _ -> traffic == Protocol.Traffic.CHANGES;
            case Fault.DiskStall _, Fault.SlowShards _ -> false;
          };
      if (drops) {
        return true;
      }
    }
    return false;
  }

  private boolean separates(Fault.Cut cut, NodeId peer) {
    return cut.peers().contains(peer) && !peer.equals(self());
  }
}
