package quillstone.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.Predicate.not;
import static quillstone.control.Operator.PATIENCE_NANOS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.control.state.CommandVersions;
import quillstone.control.state.Hold;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;

/**
 * An operator's holds, and leaves to stop. Each change names the holds that it went by, so two that
 * overlap are never both made. Any thread may call it. A bad request fails with an {@link
 * IllegalArgumentException}.
 */
public record Rollouts(ControlClient client, RollCall rollCall, Requester requester) {
  private static final int ATTEMPTS = 8;

  /** Asks coordinators directly whether they are up. */
  public interface RollCall {
    CompletableFuture<List<NodeId>> silentAmong(List<NodeId> coordinators);
  }

  /** The holds to be, or why they must stay as they are. */
  private record Decision(List<Hold> holds, Optional<String> objection) {}

  public CompletableFuture<List<Hold>> holds() {
    return client.leadersStatus(PATIENCE_NANOS).thenApply(ClusterStatus::holds);
  }

  /** Begins a hold, or gives it another end. */
  public CompletableFuture<Void> hold(Hold.Kind kind, String name, long untilMillis) {
    var hold = new Hold(kind, name, untilMillis, 0);
    return insist(
        status -> {
          if (status.nodes().stream().map(NodeStatus::member).noneMatch(hold::covers)) {
            throw new IllegalArgumentException(
                "no %s is named %s".formatted(kind == Hold.Kind.RACK ? "rack" : "node", name));
          }
          return with(hold, status);
        });
  }

  /** Ends a hold or a leave, if there is one. */
  public CompletableFuture<Void> release(Hold.Kind kind, String name) {
    return insist(status -> without(kind, name, status));
  }

  /** Gives the node leave to stop, or says why it must wait. */
  public CompletableFuture<Optional<String>> askLeave(NodeId node, long untilMillis) {
    return client
        .leadersStatus(PATIENCE_NANOS)
        .thenCompose(this::strayCoordinators)
        .thenCompose(strays -> askLeave(node, untilMillis, strays));
  }

  /** Those that are up, and so may have clients, though the leader does not hear them. */
  private CompletableFuture<List<NodeId>> strayCoordinators(ClusterStatus status) {
    List<NodeId> absent =
        status.nodes().stream()
            .filter(
                node -> !node.alive() && !node.draining() && node.member().has(Role.COORDINATOR))
            .map(node -> node.member().id())
            .filter(node -> !StopRule.hasLeave(node, status.holds()))
            .toList();
    return rollCall
        .silentAmong(absent)
        .thenApply(silent -> absent.stream().filter(not(silent::contains)).toList());
  }

  private CompletableFuture<Optional<String>> askLeave(
      NodeId node, long untilMillis, List<NodeId> strays) {
    return change(
        ATTEMPTS,
        status -> {
          NodeStatus own =
              status.nodes().stream()
                  .filter(each -> each.member().id().equals(node))
                  .findAny()
                  .orElseThrow(() -> new IllegalArgumentException("no node is named " + node));
          if (client.controllers().equals(List.of(node))) {
            throw new IllegalArgumentException(
                node + " is the only controller, so no stop of it is without risk");
          }
          return new Decision(
              with(new Hold(Hold.Kind.LEAVE, node.name(), untilMillis, own.process()), status),
              new StopRule(own, status.nodes(), status.holds(), strays)
                  .objectionAmong(client.state().groups(), client.controllerSet()));
        });
  }

  private CompletableFuture<Void> insist(Function<ClusterStatus, List<Hold>> edit) {
    return change(ATTEMPTS, status -> new Decision(edit.apply(status), Optional.empty()))
        .thenAccept(
            objection ->
                objection.ifPresent(
                    why -> {
                      throw new IllegalArgumentException(why);
                    }));
  }

  private CompletableFuture<Optional<String>> change(
      int attempts, Function<ClusterStatus, Decision> decide) {
    return client
        .leadersStatus(PATIENCE_NANOS)
        .thenCompose(
            status -> {
              Decision decision = decide.apply(status);
              var command = new Command.ChangeHolds(status.holds(), decision.holds);
              String early = CommandVersions.objectionTo(command, client.state().featureVersion());
              if (early != null) {
                throw new IllegalArgumentException(early);
              }
              if (decision.objection.isPresent()) {
                return completedFuture(decision.objection);
              }
              return client
                  .orderOnce(command, requester, PATIENCE_NANOS)
                  .thenCompose(
                      receipt -> {
                        if (!(receipt.outcome() instanceof ShardOutcome.Rejected(String why))) {
                          return completedFuture(Optional.empty());
                        }
                        return attempts > 1
                            ? change(attempts - 1, decide)
                            : completedFuture(Optional.of(why));
                      });
            });
  }

  private static List<Hold> with(Hold hold, ClusterStatus status) {
    return Stream.concat(without(hold.kind(), hold.name(), status).stream(), Stream.of(hold))
        .toList();
  }

  private static List<Hold> without(Hold.Kind kind, String name, ClusterStatus status) {
    return status.holds().stream().filter(hold -> !hold.is(kind, name)).toList();
  }
}
