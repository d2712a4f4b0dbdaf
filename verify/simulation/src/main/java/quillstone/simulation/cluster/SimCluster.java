package quillstone.simulation.cluster;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.Mapping;
import quillstone.records.lineage.StandbyLinks;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.simulation.oracle.Oracle;
import quillstone.testkit.search.BruteForce;
import quillstone.testkit.search.MemorySearcher;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.MemoryStore;
import quillstone.testkit.world.World;

/** The nodes of one cluster, and the oracle that watches their stores. */
public final class SimCluster {
  private final World world;
  private final Shape shape;
  private final Register register;
  private final Oracle oracle;
  private final BruteForce bruteForce = new BruteForce(Mapping.DEFAULT);
  private final Map<NodeId, SimNode> nodes = new LinkedHashMap<>();
  private final List<NodeId> isolated = new ArrayList<>();
  private final List<BiPredicate<NodeId, NodeId>> severed = new ArrayList<>();
  private final List<NodeId> destroyed = new ArrayList<>();
  private final Set<NodeId> refusedCatalogs = new TreeSet<>();
  private final Set<NodeId> everRegistered = new TreeSet<>();
  private final boolean restoring;
  private Consumer<SimNode> onServing = _ -> {};
  private Consumer<Change> onStored = _ -> {};
  private Instant timeOfStart = Instant.parse("2027-01-01T00:00:00Z");
  private Groups committed = new Groups(0, List.of());
  private Consumer<Change> onStoredElsewhere = _ -> {};
  private BiFunction<Loop, ControlClient, StandbyLinks> links = (_, _) -> new NoSecondSite();
  private boolean audited;
  private boolean startsUpgraded;
  private Delay storeLatency = Delay.between(10 * MICROS, 200 * MICROS);

  /** Starts the controllers, the coordinators and the founding data nodes. */
  public SimCluster(World world, Shape shape) {
    this(world, shape, /* restoring= */ false);
  }

  public SimCluster(World world, Shape shape, boolean restoring) {
    this.restoring = restoring;
    this.world = world;
    this.shape = shape;
    this.oracle = new Oracle(shape.shards(), /* countsExistence= */ !shape.isUpgrading());
    this.register =
        new Register(world, shape.withRole(Role.CONTROLLER).size(), this::canVote, this::committed);
    world.fabric().watch(this::sent);
    List<NodeId> dataNodes = shape.withRole(Role.DATA);
    for (Member member : shape.members()) {
      if (dataNodes.indexOf(member.id()) < shape.founders()) {
        start(member.id());
      }
    }
  }

  public World world() {
    return world;
  }

  public Shape shape() {
    return shape;
  }

  public Register register() {
    return register;
  }

  public Oracle oracle() {
    return oracle;
  }

  public Examiner examiner() {
    return new Examiner(this);
  }

  /**
   * Has every replica examined after each answer and each change of its state. That prods replicas
   * that are behind into catching up, so some runs must go without.
   */
  public void setAudited(boolean audited) {
    this.audited = audited;
  }

  public boolean isAudited() {
    return audited;
  }

  /** For stores and searchers that start from now on. */
  public void setStoreLatency(Delay latency) {
    storeLatency = latency;
  }

  /** Names the one listener, which is shown each process once its roles have started. */
  public void onServing(Consumer<SimNode> listener) {
    onServing = listener;
  }

  /** Names the one listener to the changes that stores apply, for those that start from now on. */
  public void onStored(Consumer<Change> listener) {
    onStored = listener;
  }

  /** The same for the collections beside the founding one, of which the oracle knows nothing. */
  public void onStoredElsewhere(Consumer<Change> listener) {
    onStoredElsewhere = listener;
  }

  /** Gives the coordinators that start from now on their way to other clusters. */
  public void linkBy(BiFunction<Loop, ControlClient, StandbyLinks> ofLoop) {
    links = ofLoop;
  }

  public StandbyLinks linksOf(Loop loop, ControlClient control) {
    return links.apply(loop, control);
  }

  /** A node of the release before is of this one from its next start. */
  public void upgradeAtRestart() {
    startsUpgraded = true;
  }

  /** Starts the node on whatever its drive holds, unless it is up. */
  public void start(NodeId id) {
    for (Member member : shape.members()) {
      if (member.id().equals(id) && !destroyed.contains(id) && !world.machine(id).isUp()) {
        var latest = new Member(id, member.rack(), member.roles(), member.address(), member.http());
        nodes.put(id, new SimNode(this, startsUpgraded ? latest : member));
      }
    }
  }

  /** Starts a node that the shape does not have, once. */
  public void add(Member member) {
    nodes.put(member.id(), new SimNode(this, member));
  }

  /** Stops the node, and keeps it from ever starting again. */
  public void destroy(NodeId id) {
    world.machine(id).crash();
    destroyed.add(id);
  }

  /** Stops the node, and keeps it from starting until the returned action starts it. */
  public Runnable keepAway(NodeId id) {
    world.trace(() -> "FAULT " + id + " is away");
    destroy(id);
    return () -> {
      world.trace(() -> "FAULT " + id + " returns");
      destroyed.remove(id);
      start(id);
    };
  }

  /**
   * Stops every node, puts the controllers back to so many entries, and starts the nodes again as
   * after {@code override accept-loss}. That takes a minute by the time of day.
   */
  public void acceptLoss(int entries) {
    world.trace(() -> "FAULT the controllers go on from " + entries + " entries");
    List<NodeId> stopped = running().stream().map(SimNode::id).toList();
    stopped.forEach(id -> world.machine(id).crash());
    register.acceptLoss(entries);
    oracle.overridden(ShardSet.range(0, shape.shards()));
    shiftTimeOfDay(Duration.ofMinutes(1));
    stopped.forEach(this::start);
  }

  /** The node exits, since its stored catalog conflicts, and a supervisor starts it again. */
  void refuseCatalogOf(NodeId id) {
    world.trace(() -> id + " is refused for its catalog");
    refusedCatalogs.add(id);
    world.after(0, () -> world.machine(id).crash());
    world.after(300 * MILLIS, () -> start(id));
  }

  /** Whether the controllers have never registered it, and so could not wait for its upgrade. */
  boolean isStranger(NodeId id) {
    Ledger ledger = register.ledger();
    return ledger != null && !ledger.roster().containsKey(id) && !everRegistered.contains(id);
  }

  /** The node exits, since its release is too old, and an operator starts this one in its place. */
  void upgrade(NodeId id) {
    upgradeAtRestart();
    world.after(0, () -> world.machine(id).crash());
    world.after(300 * MILLIS, () -> start(id));
  }

  public boolean wasRefusedForItsCatalog(NodeId id) {
    return refusedCatalogs.contains(id);
  }

  /** The data nodes that have been refused so, or that run and have not joined. */
  public List<NodeId> keptFromJoining() {
    return shape.withRole(Role.DATA).stream()
        .filter(
            id -> {
              SimNode node = node(id);
              return node == null ? refusedCatalogs.contains(id) : node.data() == null;
            })
        .toList();
  }

  public void shiftTimeOfDay(Duration by) {
    timeOfStart = timeOfStart.plus(by);
  }

  Instant timeOfDay() {
    return timeOfStart.plusNanos(world.nanos());
  }

  private void committed(Ledger ledger) {
    for (Group group : ledger.groups().list()) {
      if (group.view() > committed.revision() && isJustOverridden(group)) {
        oracle.overridden(group.shards());
      }
    }
    committed = ledger.groups();
    everRegistered.addAll(ledger.roster().keySet());
    oracle.setAwaitingCopies(
        ShardSet.unionOf(
            committed.list().stream().filter(g -> g.versionedEpoch() != g.epoch()).toList(),
            Group::shards));
  }

  /** The node's process, unless it is down. */
  public @Nullable SimNode node(NodeId id) {
    return world.machine(id).isUp() ? nodes.get(id) : null;
  }

  public List<SimNode> running() {
    var running = new ArrayList<>(nodes.values());
    running.removeIf(node -> node.boot().isStopped());
    return running;
  }

  /** What the controllers have committed, whoever has heard of it. Empty before the founding. */
  public List<Group> groups() {
    Ledger ledger = register.ledger();
    return ledger == null ? List.of() : ledger.groups().list();
  }

  /** Cuts the node off, from the other controllers' log too, until the returned action runs. */
  public Runnable isolate(NodeId id) {
    Fabric.Rule rule = world.fabric().isolate(id);
    isolated.add(id);
    return () -> {
      rule.lift();
      isolated.remove(id);
    };
  }

  /** Drops all that passes over some links, Raft's messages too, until the returned action runs. */
  public Runnable sever(BiPredicate<NodeId, NodeId> fromAndTo) {
    Fabric.Rule rule = world.fabric().drop(sent -> fromAndTo.test(sent.from(), sent.to()));
    severed.add(fromAndTo);
    return () -> {
      rule.lift();
      severed.remove(fromAndTo);
    };
  }

  /** A controller needs links in both directions to enough others for a majority. */
  private boolean canVote(NodeId node) {
    List<NodeId> controllers = shape.withRole(Role.CONTROLLER);
    long reached = controllers.stream().filter(other -> areLinked(node, other)).count();
    return !isolated.contains(node) && reached > controllers.size() / 2;
  }

  private boolean areLinked(NodeId one, NodeId other) {
    return one.equals(other)
        || severed.stream().noneMatch(cut -> cut.test(one, other) || cut.test(other, one));
  }

  /** A start can leave seats so too, but only while the override has brought no majority back. */
  private static boolean isJustOverridden(Group group) {
    return group.overridden() && group.servingCount() == 0;
  }

  boolean isForRestore() {
    return restoring;
  }

  void serving(SimNode node) {
    refusedCatalogs.remove(node.id());
    onServing.accept(node);
  }

  BruteForce bruteForce() {
    return bruteForce;
  }

  private void sent(Fabric.Envelope envelope) {
    if (envelope.message() instanceof Protocols.Call call
        && call.request() instanceof Request.Store store) {
      store.changes().stream()
          .filter(it -> it.key().shard() < shape.shards())
          .forEach(oracle::sent);
    }
  }

  void prepare(MemoryStore store, MemorySearcher searcher) {
    Consumer<Change> ofFounding = onStored.andThen(oracle::stored);
    store.watch(
        change ->
            (change.key().shard() < shape.shards() ? ofFounding : onStoredElsewhere)
                .accept(change));
    store.setLatency(storeLatency);
    searcher.setLatency(storeLatency);
  }
}
