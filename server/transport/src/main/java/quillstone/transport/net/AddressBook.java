package quillstone.transport.net;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;

/**
 * Where each node may listen: by this node's settings, by the cluster's state, and by its own word.
 * Any of those may be out of date, so the latest news is tried first, and then each in turn.
 * Thread-safe.
 */
final class AddressBook {
  private final NodeIdentity self;
  private final Map<NodeId, Address> registered = new HashMap<>();
  private final Map<NodeId, Address> announced = new HashMap<>();
  private final Map<NodeId, Address> preferred;

  private final Supplier<List<NodeId>> possibleControllers;

  AddressBook(NodeIdentity self, Supplier<List<NodeId>> possibleControllers) {
    this.self = self;
    this.possibleControllers = possibleControllers;
    preferred = new HashMap<>(self.controllers());
  }

  /** The address to try now. */
  synchronized @Nullable Address of(NodeId node) {
    return preferred.get(node);
  }

  /** Takes an address from the cluster's state, and returns whether the node has moved by that. */
  synchronized boolean register(NodeId node, Address address) {
    Address before = registered.put(node, address);
    boolean moved = before != null && !before.equals(address);
    if (moved || !preferred.containsKey(node)) {
      preferred.put(node, address);
    }
    return moved;
  }

  /** Takes an address from a node that has called. */
  synchronized void announce(NodeId node, Address address) {
    announced.put(node, address);
    preferred.put(node, address);
  }

  synchronized void failed(NodeId node, Address address) {
    if (address.equals(preferred.get(node))) {
      List<Address> all =
          known(announced.get(node), registered.get(node), self.controllers().get(node));
      preferred.put(node, all.get((all.indexOf(address) + 1) % all.size()));
    }
  }

  /** For an {@link Introduction}. */
  synchronized Map<NodeId, List<Address>> ofControllers() {
    var all = new TreeMap<NodeId, List<Address>>();
    self.controllers()
        .forEach(
            (node, configured) ->
                all.put(
                    node,
                    known(
                        configured,
                        node.equals(self.name()) ? self.address() : registered.get(node))));
    for (NodeId node : possibleControllers.get()) {
      all.putIfAbsent(node, known(registered.get(node), announced.get(node)));
    }
    return all;
  }

  private static List<Address> known(@Nullable Address... addresses) {
    return Stream.of(addresses).filter(Objects::nonNull).distinct().toList();
  }
}
