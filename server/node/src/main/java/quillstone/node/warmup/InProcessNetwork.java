package quillstone.node.warmup;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;

/** Joins nodes that are all in this process. It encodes every message, as sockets would need. */
final class InProcessNetwork {
  private record Mailbox(NodeId node, int protocol) {}

  private final Map<Mailbox, BiConsumer<NodeId, byte[]>> receivers = new ConcurrentHashMap<>();

  Network seenFrom(NodeId self) {
    return new Network() {
      @Override
      public NodeId self() {
        return self;
      }

      @Override
      public <M> Port<M> port(Protocol<M> protocol) {
        return (to, message) ->
            receivers
                .getOrDefault(new Mailbox(to, protocol.id()), (_, _) -> {})
                .accept(self, protocol.codec().encode(message));
      }

      @Override
      public <M> void listen(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
        receivers.put(
            new Mailbox(self, protocol.id()),
            (from, bytes) ->
                loop.execute(() -> receiver.receive(from, protocol.codec().decode(bytes))));
      }
    };
  }
}
