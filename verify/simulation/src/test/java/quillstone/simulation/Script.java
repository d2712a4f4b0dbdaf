package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.wire.Request.Heartbeat;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.replication.message.Request;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.fault.MessageKind;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Fabric.Envelope;
import quillstone.testkit.world.World;

/**
 * The words in which a scenario is told. One shard starts on A, B and C, with D and E to spare. X
 * and Y coordinate, K is the controller, and the settings are the defaults. The oracle judges every
 * answer, so a scenario's own assertions only add to that.
 */
final class Script {
  static final NodeId A = new NodeId("a");
  static final NodeId B = new NodeId("b");
  static final NodeId C = new NodeId("c");
  static final NodeId D = new NodeId("d");
  static final NodeId E = new NodeId("e");
  static final NodeId K = new NodeId("k");
  static final NodeId X = new NodeId("x");
  static final NodeId Y = new NodeId("y");
  static final String ID = "filing";
  static final Search EVERYTHING = Search.top(new Query.MatchAll(), 20, Fetch.SOURCE);
  static final ShardSet SHARD = ShardSet.of(0);

  final World world = new World(1);
  final Fabric fabric = world.fabric();
  final SimCluster cluster;
  private int serial;

  Script() {
    this(/* upgrading= */ false);
  }

  /** While A is of the release before, the rules that newer ones back up must hold alone. */
  Script(boolean upgrading) {
    this(upgrading ? Shape.withDefaults(5, 1).upgrading() : Shape.withDefaults(5, 1));
  }

  Script(Shape shape) {
    this(shape, _ -> {});
  }

  /** Shows the cluster to the caller before any node has joined. */
  Script(Shape shape, Consumer<SimCluster> prepare) {
    fabric.setThroughCodecs(true);
    cluster = new SimCluster(world, shape);
    prepare.accept(cluster);
    healAndRecover();
  }

  /** One whose writes may name routings. While A is of release 0.6, claims guard those. */
  static Script withRoutings(boolean upgrading) {
    if (upgrading) {
      return new Script(Shape.withDefaults(5, 1).upgradingFrom(FeatureVersion.ROUTING));
    }
    var script = new Script();
    script.route();
    return script;
  }

  /** Sends a first write with a routing, and returns once every node knows of it. */
  void route() {
    Write first = new Write(Action.DELETE, "first", 0, new byte[0]).withRouting("any");
    assertThat(world.await(begin(Y, first))).matches(Outcome::isIndexChanged);
    world.runFor(100 * MILLIS);
  }

  Write put() {
    return put(0);
  }

  Write put(long external) {
    return new Write(Action.PUT, ID, external, Filing.source(++serial, 1));
  }

  Write delete() {
    return new Write(Action.DELETE, ID, 0, new byte[0]);
  }

  Write takedown() {
    return Filing.takedown(ID, ++serial);
  }

  Client client(NodeId coordinator) {
    return new Client(cluster, cluster.node(coordinator));
  }

  CompletableFuture<Outcome> begin(NodeId coordinator, Write write) {
    return client(coordinator).write(List.of(write), 2 * SECONDS).thenApply(List::getFirst);
  }

  Outcome send(Write write) {
    return world.await(begin(X, write));
  }

  void acknowledge(Write write) {
    assertThat(send(write)).isInstanceOf(Outcome.Written.class);
  }

  /** Puts so many other ids before {@link #ID} that a scan reaches it on its second page. */
  void fillMoreThanAPage() {
    List<Write> writes =
        IntStream.rangeClosed(0, cluster.shape().replication().pageSize())
            .mapToObj(i -> new Write(Action.PUT, "a" + i, 0, Filing.source(++serial, 1)))
            .toList();
    assertThat(world.await(client(X).write(writes, 2 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  /** Leaves the write acknowledged by the other two, and the node marked and lagging. */
  Fabric.Rule acknowledgeWithout(NodeId node, Write write) {
    Fabric.Rule lag = fabric.starve(node, Traffic.CHANGES);
    acknowledge(write);
    assertThat(group().seatOf(node).mark()).isNotNull();
    return lag;
  }

  /** Leaves the write on this node alone, with a 500. Peers cannot fetch it until the rule ends. */
  Fabric.Rule strandOn(NodeId node, Write write) {
    Fabric.Rule noCopies = fabric.drop(any(Request.Fetch.class));
    Fabric.Rule noStores = fabric.drop(carrying(write).and(to(node).negate()));
    assertThat(send(write)).isInstanceOf(Outcome.Unknown.class);
    noStores.lift();
    return noCopies;
  }

  /** Until the network heals, the controllers hear of no log's growth, so an old disk passes. */
  void hideLogEnds() {
    fabric.setAlteration(
        message ->
            message instanceof Heartbeat beat
                ? new Heartbeat(
                    beat.member(),
                    beat.memory(),
                    beat.known(),
                    beat.boot(),
                    LogPosition.START,
                    beat.waits(),
                    beat.controllers(),
                    beat.problems(),
                    beat.fitness(),
                    beat.unreached(),
                    beat.heapBytes(),
                    beat.kept(),
                    beat.vitals())
                : message);
  }

  Change get() {
    return ((Outcome.Found) world.await(client(Y).get(List.of(ID), 2 * SECONDS)).getFirst())
        .change();
  }

  /** Searches, after asking every data node for both proofs. */
  Answer.Found search() {
    client(Y).challenge(/* byMarks= */ true, 0);
    client(Y).challenge(/* byMarks= */ false, 0);
    world.runFor(100 * MILLIS);
    return (Answer.Found) world.await(client(Y).search(EVERYTHING, false, Client.SEARCH_NANOS));
  }

  ShardOutcome beginMove(NodeId from, NodeId to) {
    return beginMove(SHARD, from, to);
  }

  ShardOutcome beginMove(ShardSet shards, NodeId from, NodeId to) {
    var move = new ShardCommand.BeginMove(shards, from, to);
    return world.await(cluster.node(X).control().submit(move, SECONDS)).outcome();
  }

  Drive drive(NodeId node) {
    return world.machine(node).drive();
  }

  void crash(NodeId node) {
    world.machine(node).crash();
  }

  /** Returns once the controllers have given the new process its view. */
  void restart(NodeId node, Runnable whileDown) {
    long before = cluster.register().ledger().groups().revision();
    crash(node);
    whileDown.run();
    cluster.start(node);
    await(() -> group().seatOf(node).boot() > before);
  }

  void restart(NodeId node) {
    restart(node, () -> {});
  }

  void restartWithoutHistory(NodeId node) {
    restart(node, () -> drive(node).deleteFiles("log/history-"));
  }

  void restartEmpty(NodeId node) {
    restart(node, drive(node)::wipe);
  }

  Group group() {
    return cluster.groups().getFirst();
  }

  boolean serves(NodeId node) {
    return cluster.node(node) != null && cluster.node(node).serves(SHARD);
  }

  boolean comesToServe(NodeId node) {
    return world.runUntil(() -> serves(node), 10 * SECONDS);
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 10 * SECONDS)).as("the script's step came about").isTrue();
  }

  void healAndRecover() {
    fabric.heal();
    var convalescence = new HealingCheck(cluster);
    world.runUntil(() -> !cluster.groups().isEmpty(), SECONDS);
    cluster.shape().withRole(Role.DATA).forEach(cluster::start);
    world.runFor(100 * MILLIS);
    convalescence.awaitRest();
  }

  static Predicate<Envelope> any(Class<?> kind) {
    return sent -> MessageKind.of(sent) == kind;
  }

  static Predicate<Envelope> carrying(Write write) {
    return sent ->
        MessageKind.payload(sent) instanceof Request.Store store
            && store.changes().stream()
                .anyMatch(change -> Arrays.equals(change.body(), write.body()));
  }

  static Predicate<Envelope> sentBy(NodeId... nodes) {
    return sent -> List.of(nodes).contains(sent.from());
  }

  static Predicate<Envelope> to(NodeId... nodes) {
    return sent -> List.of(nodes).contains(sent.to());
  }
}
