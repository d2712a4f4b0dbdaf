package quillstone.node;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.consensus.RatisConsensus;
import quillstone.control.ControlClient;
import quillstone.control.ControlSettings;
import quillstone.control.Controller;
import quillstone.control.Founding;
import quillstone.control.log.Standing;
import quillstone.control.state.CatalogHeap;
import quillstone.control.state.ClusterState;
import quillstone.control.state.ControllerSet;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.records.lineage.FolderReporter;
import quillstone.transport.net.Address;
import quillstone.transport.net.TcpNetwork;

/** Joins the node to its cluster, and runs its controller if it has one. */
final class Membership {
  private static final long PROBE_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int REMINDER_SECONDS = 10;

  private Membership() {}

  static ControlClient start(NodeConfig config, Machine machine, Loop loop, VitalsProbe vitals)
      throws IOException {
    List<NodeId> controllers = config.controllers().keySet().stream().sorted().toList();
    var settings = ControlSettings.DEFAULT.withRepairAfter(config.repairAfter());
    Consumer<ControlClient> wiring = _ -> {};
    if (config.self().has(Role.CONTROLLER)) {
      var raft =
          RatisConsensus.open(
              machine.folder().raft(),
              machine.network(),
              loop,
              machine.newLoop("raft"),
              controllers,
              machine.diskGate());
      machine.beforeDisconnecting(raft::part);
      machine.onClose(raft);

      var founding =
          new Founding(
              config.collection(),
              config.foundingNodes(),
              config.copysetsPerNode(),
              config.restoring());
      Controller controller =
          Controller.start(
              loop, machine.network(), raft, controllers, founding, settings, machine.metrics());
      wiring =
          own -> {
            own.watch(loop, controller::follow);
            own.reportUnheardVotersFrom(controller::unheardVoters);
            vitals.requireForReadiness(
                () ->
                    !own.isController(config.self().id())
                        || raft.standing().rank() != Standing.Rank.UNSURE);
            vitals.watchLog(
                () ->
                    raft.isShut()
                        || (own.isController(config.self().id()) && raft.leader() == null));
          };
    }
    var disk = machine.disk(machine.folder().membership());
    var moved = new MovedControllers(config.controllers(), machine.folder().membership(), disk);
    moved.forEach(
        (node, address) -> {
          // Told of both in turn, the network tries the later first.
          machine.tcp().learn(node, requireNonNull(config.controllers().get(node)));
          machine.tcp().learn(node, address);
        });
    var client =
        ControlClient.start(
            loop, machine.network(), disk, config.self(), controllers, settings, machine.metrics());
    wiring.accept(client);
    moved.changed().forEach(machine.tcp()::learn);
    client.remember(List.copyOf(moved.changed().keySet()));
    client.onStrangeController(
        member -> machine.tcp().learn(member.id(), Address.parse(member.address())));
    client.useFolder(machine.folder().number());
    if (config.self().has(Role.CONTROLLER)) {
      var folder = machine.folder().describe(config.self().address());
      FolderReporter.start(loop, client, config.self().id(), folder);
    }
    client.reportHeap(HeapAccount.processBytes());
    var _ =
        client
            .joined()
            .thenRunAsync(
                () ->
                    machine.followHeap(
                        HeapShare.MAPPINGS, CatalogHeap.measure(() -> client.state().catalog())),
                Thread::startVirtualThread);
    TcpNetwork tcp = machine.tcp();
    tcp.followControllers(client::controllers, client::possibleControllers);
    client.watch(
        loop,
        new AddressWatcher(
            tcp, state -> moved.follow(state.members(), state.changedControllers(), loop)));
    client.reportProblemsFrom(machine::diskProblems);
    client.reportFitnessFrom(() -> vitals.fitness(!machine.diskProblems().isEmpty()));
    loop.execute(() -> probe(loop, disk));
    client.reportProblemsFrom(() -> tcp.nameClashes().stream().map(HealthProblem::yellow).toList());
    var _ = tcp.expelled().thenAccept(client::stop);
    if (!config.self().has(Role.DATA) && RetiredData.mayExistIn(machine.folder())) {
      var _ = client.joined().thenRun(client::reportLeftovers);
    }
    return client;
  }

  static ClusterState awaitJoined(ControlClient client, Machine machine)
      throws IOException, InterruptedException {
    while (true) {
      try {
        ClusterState state = client.joined().get(REMINDER_SECONDS, TimeUnit.SECONDS);
        machine.tcp().belongTo(state.cluster());
        return state;
      } catch (TimeoutException _) {
        LOG.warn(
            "Still waiting to join: {}",
            client
                .recentStatus(TimeUnit.SECONDS.toNanos(1))
                .thenApply(status -> String.join("; ", status.waits()))
                .exceptionally(_ -> "no controller answers")
                .join());
      } catch (ExecutionException e) {
        throw new IOException(
            "cannot join the cluster: " + requireNonNullElse(e.getCause(), e).getMessage(), e);
      }
    }
  }

  /**
   * Tells the network where the members listen. Most states change only marks, and cost it nothing.
   */
  private static final class AddressWatcher implements Consumer<ClusterState> {
    private final TcpNetwork tcp;
    private final Consumer<ClusterState> onChange;
    private @Nullable ControllerSet controllers;
    private List<Member> known = List.of();

    AddressWatcher(TcpNetwork tcp, Consumer<ClusterState> onChange) {
      this.onChange = onChange;
      this.tcp = tcp;
    }

    @Override
    public void accept(ClusterState state) {
      if (!state.members().equals(known) || !Objects.equals(state.controllers(), controllers)) {
        controllers = state.controllers();
        known = state.members();
        known.forEach(member -> tcp.learn(member.id(), Address.parse(member.address())));
        onChange.accept(state);
      }
    }
  }

  /**
   * Keeps a write under way now and then, so that a stalled disk shows though no change reaches it.
   */
  private static void probe(Loop loop, Disk disk) {
    Runnable later = () -> loop.schedule(PROBE_GAP_NANOS, () -> probe(loop, disk));
    loop.when(disk.replace("probe", new byte[1]), _ -> later.run(), _ -> later.run());
  }
}
