package quillstone.model.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;

/**
 * A node as the rest of the cluster knows it.
 *
 * @param address where other nodes reach it, as host:port
 * @param http the base URL of its HTTP API
 */
public record Member(NodeId id, String rack, List<Role> roles, String address, String http) {
  public Member {
    roles = List.copyOf(roles);
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  /** The first node of each rack, then the second of each, and so on. */
  public static <T> List<T> acrossRacks(List<T> nodes, Function<T, String> rack) {
    var seen = new HashMap<String, Integer>();
    var turns = new HashMap<T, Integer>();
    nodes.forEach(node -> turns.put(node, seen.merge(rack.apply(node), 1, Integer::sum)));
    return nodes.stream()
        .sorted(Comparator.comparing(node -> turns.getOrDefault(node, 0)))
        .toList();
  }
}
