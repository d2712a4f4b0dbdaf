package quillstone.scatter;

import java.util.ArrayList;
import java.util.List;
import quillstone.control.placement.Layout;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;

/** Shard maps as the controllers would first lay them out. */
public final class Maps {
  private Maps() {}

  /** Data nodes n0, n1, ... are dealt to racks r0, r1, ..., and so are coordinators c0, c1, .... */
  public static ShardMap of(int nodes, int racks, int coordinators, int shards, int copysetsEach) {
    return of(nodes, racks, coordinators, shards, copysetsEach, List.of(Role.DATA));
  }

  /** The same, with these roles for each data node. */
  public static ShardMap of(
      int nodes, int racks, int coordinators, int shards, int copysetsEach, List<Role> roles) {
    List<Member> data = members("n", nodes, racks, roles);
    var all = new ArrayList<>(data);
    all.addAll(members("c", coordinators, racks, List.of(Role.COORDINATOR)));
    return new ShardMap(1, all, Layout.place(shards, data, copysetsEach));
  }

  /** The map with further nodes, y0, y1, ..., that are only relays. */
  public static ShardMap withRelays(ShardMap map, int relays, int racks) {
    var all = new ArrayList<>(map.members());
    all.addAll(members("y", relays, racks, List.of(Role.RELAY)));
    return new ShardMap(map.revision(), all, map.copysets());
  }

  public static List<Role> dataRoles(boolean relayed) {
    return relayed ? List.of(Role.DATA, Role.RELAY) : List.of(Role.DATA);
  }

  private static List<Member> members(String prefix, int count, int racks, List<Role> roles) {
    var members = new ArrayList<Member>();
    for (int i = 0; i < count; i++) {
      members.add(new Member(new NodeId(prefix + i), "r" + i % racks, roles, "", ""));
    }
    return members;
  }
}
