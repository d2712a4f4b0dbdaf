package quillstone.model.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import quillstone.model.wire.Added;

/**
 * A node as the rest of the cluster knows it.
 *
 * @param address where other nodes reach it, as host:port
 * @param http the base URL of its HTTP API
 * @param featureVersion the latest {@link FeatureVersion} that its build speaks
 */
public record Member(
    NodeId id,
    String rack,
    List<Role> roles,
    String address,
    String http,
    @Added(9) int featureVersion) {
  public Member {
    roles = List.copyOf(roles);
  }

  /** A node of this build. */
  public Member(NodeId id, String rack, List<Role> roles, String address, String http) {
    this(id, rack, roles, address, http, FeatureVersion.LATEST);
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
