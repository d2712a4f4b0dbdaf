package quillstone.simulation.fault;

import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.records.CatalogDriver;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.World;

/**
 * Losses that lie beyond the promises, and an operator who overrides them. Whatever was left out
 * comes back while the work goes on: nodes that were away, and disks that had been taken out.
 */
public final class Overrides {
  private static final long LOOK_NANOS = 100 * MILLIS;
  private static final long SERVICE_NANOS = 3 * SECONDS;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final Disks disks;
  private final CatalogDriver catalog;
  private final Runnable work;
  private final List<Runnable> returns = new ArrayList<>();

  /** The one copy of the controllers' log, as its length. */
  private int copy;

  /**
   * Call it on a cluster that has formed.
   *
   * @param work sends some requests, and takes the time for them
   */
  public Overrides(
      SimCluster cluster, Dice dice, Nemesis nemesis, CatalogDriver catalog, Runnable work) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.disks = nemesis.disks();
    this.work = work;
    copy = cluster.register().length();
    trustWhereStuck(List.of());
    giveUpRefusedCatalogs();
  }

  /** Tells up to three losses, and ends with every node and disk back. */
  public void run() {
    for (int left = dice.oneOf(1, 2, 2, 3); left > 0; left--) {
      if (dice.oneIn(4)) {
        copy = cluster.register().length();
      }
      catalog.work();
      NodeId laggard = dice.among(dice.among(cluster.groups()).members());
      Runnable cure = cluster.isolate(laggard);
      catalog.work();
      work.run();
      if (dice.oneIn(3)) {
        loseControllers(laggard);
      } else {
        loseMajority(laggard);
      }
      cure.run();
      endWaitForCatalog();
      workOnceServed();
      if (!dice.oneIn(3)) {
        bringBackAll();
      }
    }
    bringBackAll();
  }

  private void loseMajority(NodeId survivor) {
    world.trace(() -> "FAULT only " + survivor + " keeps its copies");
    var others = new ArrayList<>(dataNodesBut(survivor));
    others.sort((a, b) -> Boolean.compare(sharesAGroup(b, survivor), sharesAGroup(a, survivor)));
    List<NodeId> lost = others.subList(0, Group.MAJORITY);
    Collections.shuffle(lost, dice.random());
    takeDiskOut(lost.getFirst());
    if (dice.oneIn(3) || isController(lost.getLast())) {
      takeDiskOut(lost.getLast());
    } else {
      returns.add(cluster.keepAway(lost.getLast()));
    }
    world.machine(survivor).crash();
    cluster.start(survivor);
  }

  /** No process is left to remember a later era, so one copy may lead to the same era twice. */
  private void loseControllers(NodeId laggard) {
    NodeId absent = dice.among(dataNodesBut(laggard));
    if (!dice.oneIn(3) && !isController(absent)) {
      returns.add(cluster.keepAway(absent));
    }
    // Every connection ends here, so nothing that was sent until now can arrive.
    Set<Envelope> since = Collections.newSetFromMap(new IdentityHashMap<>());
    world.fabric().watch(since::add);
    world.fabric().setExpired(envelope -> !since.contains(envelope));
    catalog.noteLoss();
    cluster.acceptLoss(copy);
  }

  /** Half of the operators would rather go on without the nodes that are away than wait. */
  private void endWaitForCatalog() {
    if (world.runUntil(this::hasCatalog, SERVICE_NANOS) || dice.oneIn(2)) {
      return;
    }
    List<NodeId> away =
        cluster.shape().withRole(Role.DATA).stream()
            .filter(it -> cluster.node(it) == null)
            .toList();
    catalog.noteNodeGivenUp();
    for (SimNode node : cluster.running()) {
      var _ = node.control().acceptLoss(Requester.INSIDE, 0, away, SECONDS);
    }
    var _ = world.runUntil(this::hasCatalog, SERVICE_NANOS);
  }

  private boolean hasCatalog() {
    return !Client.all(cluster).isEmpty();
  }

  private void takeDiskOut(NodeId node) {
    Runnable putBack = disks.takeOut(node);
    cluster.start(node);
    if (!dice.oneIn(3)) {
      returns.add(putBack);
    }
  }

  private void bringBackAll() {
    Collections.shuffle(returns, dice.random());
    while (!returns.isEmpty()) {
      returns.removeLast().run();
      work.run();
    }
  }

  private void workOnceServed() {
    work.run();
    var _ =
        world.runUntil(
            () -> cluster.groups().stream().allMatch(g -> g.servingCount() >= Group.MAJORITY),
            SERVICE_NANOS);
    work.run();
    if (dice.oneIn(2)) {
      // Time for the nodes that are there to hand over, and for one that is away to be replaced.
      world.runFor(SERVICE_NANOS);
      work.run();
    }
  }

  /**
   * That excuses no loss: a catalog can conflict only as {@link CatalogDriver#mayConflict} says.
   */
  private void giveUpRefusedCatalogs() {
    Ledger ledger = cluster.register().ledger();
    List<NodeId> nodes = cluster.keptFromJoining();
    if (nodes.stream().anyMatch(cluster::wasRefusedForItsCatalog) && !catalog.mayConflict()) {
      throw new IllegalStateException(
          "one of " + nodes + " was refused for its catalog needlessly");
    }
    if (ledger != null
        && ledger.ancestry() != null
        && ledger.lostAfter() == null
        && !nodes.isEmpty()) {
      cluster.running().stream()
          .filter(node -> isController(node.id()))
          .forEach(controller -> giveUp(nodes, controller));
    }
    world.after(SECONDS, this::giveUpRefusedCatalogs);
  }

  /** Only those that were refused, or that the status names. It may ask for an empty folder. */
  private void giveUp(List<NodeId> nodes, SimNode controller) {
    var _ =
        controller
            .control()
            .status(SECONDS)
            .thenAccept(
                status -> {
                  List<NodeId> named =
                      nodes.stream().filter(node -> isToBeGivenUp(node, status.waits())).toList();
                  if (!named.isEmpty()) {
                    world.after(0, () -> emptyIfAsked(named, status.waits()));
                    var _ = controller.control().acceptLoss(Requester.INSIDE, 0, named, SECONDS);
                  }
                });
  }

  private boolean isToBeGivenUp(NodeId node, List<String> waits) {
    return cluster.wasRefusedForItsCatalog(node)
        || waits.stream().anyMatch(wait -> wait.matches(catalogOf(node) + ".*"));
  }

  private static String catalogOf(NodeId node) {
    return "the catalog on \\[[^]]*\\b" + node + "\\b";
  }

  private void emptyIfAsked(List<NodeId> nodes, List<String> waits) {
    for (NodeId node : nodes) {
      String advice = catalogOf(node) + ".*empty folder.*";
      if (cluster.keptFromJoining().contains(node)
          && waits.stream().anyMatch(wait -> wait.matches(advice))) {
        catalog.emptyOnAdvice(
            () -> {
              var _ = disks.takeOut(node);
            });
        cluster.start(node);
      }
    }
  }

  /** Overrides each group that has had no majority, and no change, since the last look. */
  private void trustWhereStuck(List<Group> before) {
    List<Client> operators = Client.all(cluster);
    for (Group group : cluster.groups()) {
      List<NodeId> running = group.members().stream().filter(n -> cluster.node(n) != null).toList();
      if (group.servingCount() < Group.MAJORITY
          && before.contains(group)
          && isHopeless(group)
          && !running.isEmpty()
          && !operators.isEmpty()) {
        NodeId best =
            running.stream()
                .filter(node -> !isBlank(group, node))
                .findFirst()
                .orElseGet(running::getFirst);
        var trust = new ShardCommand.Trust(group.shards(), best, group.view(), true);
        var _ = dice.among(operators).node().control().submit(trust, SECONDS);
      }
    }
    List<Group> seen = cluster.groups();
    world.after(LOOK_NANOS, () -> trustWhereStuck(seen));
  }

  /** Whether no seat that is there is known to have every write, or to be as good as any. */
  private boolean isHopeless(Group group) {
    boolean allThere = group.members().stream().allMatch(node -> cluster.node(node) != null);
    return group.seats().stream()
        .filter(seat -> cluster.node(seat.node()) != null && !seat.blank())
        .noneMatch(
            seat ->
                seat.status() == Seat.Status.TRUSTED
                    || (seat.mark() == null && (allThere || seat.serving())));
  }

  private static boolean isBlank(Group group, NodeId node) {
    return group.seats().stream().anyMatch(seat -> seat.node().equals(node) && seat.blank());
  }

  private boolean sharesAGroup(NodeId one, NodeId other) {
    return cluster.groups().stream().anyMatch(g -> g.members().containsAll(List.of(one, other)));
  }

  private List<NodeId> dataNodesBut(NodeId node) {
    return cluster.shape().withRole(Role.DATA).stream().filter(each -> !each.equals(node)).toList();
  }

  private boolean isController(NodeId node) {
    return cluster.shape().withRole(Role.CONTROLLER).contains(node);
  }
}
