package quillstone.simulation.fault;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.oracle.Promise.COMMANDS_KEEP_THEIR_ORDER;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import quillstone.control.Operator;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Order;
import quillstone.control.wire.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.World;

/** Keeps the operator's commands, and delivers each again once later ones have taken effect. */
public final class OldCommands {
  private static final long SETTLING_NANOS = 10 * MILLIS;

  private final SimCluster cluster;
  private final World world;
  private final Map<Order.Ticket, Envelope> sent = new LinkedHashMap<>();

  public OldCommands(SimCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    world.fabric().watch(this::note);
  }

  /** Call it on a healed cluster, as the last step of a run. */
  public void replay() {
    var operator = new Operator(Client.all(cluster).getFirst().node().control());
    NodeId node = cluster.shape().withRole(Role.DATA).getLast();
    give(operator.configure(Map.of("setting", "old"), List.of()));
    give(operator.drain(node, false));
    give(operator.drain(node, true));
    int before = sent.size();
    if (!give(operator.configure(Map.of("setting", "new"), List.of()))) {
      return;
    }
    for (Envelope old : List.copyOf(sent.values())) {
      Ledger earlier = ledger();
      for (NodeId controller : cluster.shape().withRole(Role.CONTROLLER)) {
        world.fabric().carry(new Envelope(old.from(), controller, old.protocol(), old.message()));
      }
      Set<NodeId> listed = settle(earlier);
      // A command that was given meanwhile may rightly have changed something.
      if (sent.size() == before + 1 && !agree(earlier, ledger(), listed)) {
        throw COMMANDS_KEEP_THEIR_ORDER.broken(old.message() + " took effect again");
      }
    }
  }

  private boolean give(CompletableFuture<?> command) {
    return world.await(command.handle((_, failure) -> failure == null));
  }

  private Ledger ledger() {
    return requireNonNull(cluster.register().ledger());
  }

  /** Gives the nodes that stayed listed. A drained one may leave, and return as a new node. */
  private Set<NodeId> settle(Ledger earlier) {
    var listed = new HashSet<>(earlier.roster().keySet());
    var _ =
        world.runUntil(
            () -> {
              listed.retainAll(ledger().roster().keySet());
              return false;
            },
            SETTLING_NANOS);
    return listed;
  }

  private static boolean agree(Ledger before, Ledger after, Set<NodeId> listed) {
    return before.settings().equals(after.settings())
        && listed.stream().allMatch(node -> isDraining(node, before) == isDraining(node, after));
  }

  private static boolean isDraining(NodeId node, Ledger ledger) {
    return requireNonNull(ledger.roster().get(node)).draining();
  }

  private void note(Envelope envelope) {
    if (envelope.message() instanceof Request.Submit(Order order, _, _)
        && (order.command() instanceof Command.Drain
            || order.command() instanceof Command.Configure)) {
      sent.putIfAbsent(order.ticket(), envelope);
    }
  }
}
