package quillstone.api.status;

import java.util.List;
import java.util.stream.Stream;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.schema.Glob;

/**
 * OpenSearch's filters of nodes. Each adds some to those before it, or with {@code :false} takes
 * some away.
 */
record NodeSelection(List<String> filters, NodeId self) {
  /** A node that is down is in no selection, as it would have left OpenSearch's cluster. */
  List<Node> among(List<Node> nodes) {
    return nodes.stream().filter(node -> node.up() && includes(node)).toList();
  }

  private boolean includes(Node node) {
    boolean included = filters.isEmpty();
    for (String filter : filters) {
      if (fits(filter, node)) {
        included = !filter.endsWith(":false");
      }
    }
    return included;
  }

  private boolean fits(String filter, Node node) {
    Member member = node.member();
    return switch (filter) {
      case "_all" -> true;
      case "_local" -> node.id().equals(self);
      case "_cluster_manager", "_master" -> node.leader();
      case "data:true", "data:false" -> member.has(Role.DATA);
      case "cluster_manager:true", "cluster_manager:false", "master:true", "master:false" ->
          member.has(Role.CONTROLLER);
      case "coordinating_only:true", "coordinating_only:false" ->
          member.roles().equals(List.of(Role.COORDINATOR));
      default ->
          Stream.of(node.id().name(), hostOf(member), "rack:" + member.rack())
              .filter(label -> label.startsWith("rack:") == filter.startsWith("rack:"))
              .anyMatch(label -> Glob.matches(filter, label));
    };
  }

  static String hostOf(Member member) {
    return member.address().replaceFirst(":\\d+$", "");
  }
}
