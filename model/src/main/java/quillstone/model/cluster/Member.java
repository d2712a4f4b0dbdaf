package quillstone.model.cluster;

import java.util.List;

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
}
