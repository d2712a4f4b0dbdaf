package quillstone.control;

import static quillstone.control.Operator.PATIENCE_NANOS;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.control.server.Succession;
import quillstone.control.state.Command;
import quillstone.control.state.ControllerSet;
import quillstone.control.state.Hold;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;

/**
 * An operator's look at the controllers, and change of them. Any thread may call it. A change that
 * is refused fails with an {@link IllegalArgumentException}.
 */
public record ControllerChoice(ControlClient client, Requester requester) {
  /** The controllers, and every node that has the role or is one of them. */
  public record Seats(ControllerSet set, @Nullable NodeId leader, List<NodeStatus> nodes) {}

  public CompletableFuture<Seats> seats() {
    return client
        .leadersStatus(PATIENCE_NANOS)
        .thenApply(
            status -> {
              ControllerSet set = client.controllerSet();
              return new Seats(
                  set,
                  status.leader(),
                  status.nodes().stream()
                      .filter(
                          node ->
                              node.member().has(Role.CONTROLLER)
                                  || set.involved().contains(node.member().id()))
                      .toList());
            });
  }

  /** Completes once the wish is on record. The change goes on by itself. */
  public CompletableFuture<Void> choose(List<NodeId> wanted) {
    return client
        .leadersStatus(PATIENCE_NANOS)
        .thenCompose(
            status -> {
              if (client.controllers().size() == 1) {
                // On a disk from before the change, it would be a majority by itself.
                throw new IllegalArgumentException(
                    "a cluster with one controller cannot change it: restore a backup into a new cluster that has three");
              }
              check(wanted, status);
              return client.orderOnce(
                  new Command.SetControllers(client.controllerSet().wanted(), wanted),
                  requester,
                  PATIENCE_NANOS);
            })
        .thenAccept(Operator::accepted);
  }

  private static void check(List<NodeId> wanted, ClusterStatus status) {
    if ((wanted.size() != 3 && wanted.size() != 5) || Set.copyOf(wanted).size() < wanted.size()) {
      throw new IllegalArgumentException("name three or five different nodes");
    }
    List<Member> chosen = wanted.stream().map(node -> candidate(node, status)).toList();
    long racks = status.nodes().stream().map(node -> node.member().rack()).distinct().count();
    if (racks >= 3 && Succession.mostInOneRack(chosen.stream()) > wanted.size() / 2) {
      throw new IllegalArgumentException(
          "one rack would have most of these controllers, and its loss would stop them: choose nodes of more racks");
    }
    for (Hold hold : status.holds()) {
      if (hold.kind() == Hold.Kind.LEAVE && chosen.stream().anyMatch(hold::covers)) {
        throw new IllegalArgumentException(
            hold.name() + " has leave to stop: wait until it is back");
      }
    }
  }

  private static Member candidate(NodeId node, ClusterStatus status) {
    NodeStatus found =
        status.nodes().stream()
            .filter(each -> each.alive() && each.member().id().equals(node))
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException(node + " is not a node that is up: start it"));
    Member member = found.member();
    if (!member.has(Role.CONTROLLER)) {
      throw new IllegalArgumentException(
          node + " lacks the role controller: add it to its `roles`, and restart it");
    }
    if (found.fitness().diskFails()) {
      throw new IllegalArgumentException("the disk of " + node + " takes no write: mend it");
    }
    return member;
  }
}
