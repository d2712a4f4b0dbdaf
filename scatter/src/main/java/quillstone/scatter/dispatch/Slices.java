package quillstone.scatter.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;

/**
 * Cuts the copysets into slices for relays, so that a relay asks about as many leaves as a
 * coordinator asks relays. Copysets that share nodes stay together, since one message then serves
 * them all.
 */
final class Slices {
  /** It bounds the peers of a relay, whatever the size and placement of the cluster. */
  private static final int MAX_NODES = 96;

  private Slices() {}

  static List<List<Copyset>> of(List<Copyset> copysets) {
    var byNode = new HashMap<NodeId, List<Copyset>>();
    for (Copyset copyset : copysets) {
      copyset.nodes().forEach(n -> byNode.computeIfAbsent(n, _ -> new ArrayList<>()).add(copyset));
    }
    int enoughNodes = (int) Math.min(MAX_NODES / 3.0, Math.sqrt(3.0 * byNode.size()));
    var left = new LinkedHashSet<>(copysets);
    var slices = new ArrayList<List<Copyset>>();
    while (!left.isEmpty()) {
      slices.add(grow(left, byNode, enoughNodes));
    }
    return slices;
  }

  /** Takes neighbours first, and strangers only while the slice is small. */
  private static List<Copyset> grow(
      SequencedSet<Copyset> left, Map<NodeId, List<Copyset>> byNode, int enoughNodes) {
    var slice = new ArrayList<Copyset>();
    var nodes = new HashSet<NodeId>();
    var neighbours = new ArrayDeque<Copyset>();
    while (nodes.size() < (neighbours.isEmpty() ? enoughNodes : MAX_NODES) && !left.isEmpty()) {
      Copyset next = neighbours.isEmpty() ? left.getFirst() : neighbours.removeFirst();
      if (left.remove(next)) {
        slice.add(next);
        for (NodeId node : next.nodes()) {
          if (nodes.add(node)) {
            neighbours.addAll(byNode.getOrDefault(node, List.of()));
          }
        }
      }
    }
    return slice;
  }
}
