package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.E;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.CollectionOrders;
import quillstone.control.Operator;
import quillstone.control.Rollouts;
import quillstone.control.state.Hold;
import quillstone.control.status.Fitness;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.simulation.cluster.Shape;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** Leaves to stop, asked of the real cores by operators who do not know of each other. */
class RolloutTest {
  private static final List<NodeId> DATA = List.of(A, B, C, D, E);

  private final Script script = new Script();
  private long processes;

  RolloutTest() {
    DATA.forEach(this::reportVitals);
    script.world.runFor(3 * SECONDS);
  }

  @Test
  void ofTwoWhoAskAtOnceOneGetsLeave() {
    var first = ask(X, A);
    var second = ask(Y, B);
    assertThat(List.of(script.world.await(first), script.world.await(second)))
        .filteredOn(Optional::isEmpty)
        .hasSize(1);
  }

  @Test
  void aNodeKnowsOfItsLeaveAndItsNextProcessHasNone() {
    NodeId node = DATA.getFirst();
    assertThat(script.world.await(ask(X, node))).isEmpty();
    script.world.runFor(20 * MILLIS);
    assertThat(DATA)
        .filteredOn(each -> script.cluster.node(each).control().hasLeave())
        .containsExactly(node);

    script.crash(node);
    script.cluster.start(node);
    reportVitals(node);
    script.await(() -> script.cluster.node(node).control().joined().isDone());

    assertThat(script.cluster.node(node).control().hasLeave()).isFalse();
  }

  @Test
  void noneIsGivenWhileAnotherReplicaLacksAWrite() {
    Fabric.Rule lag = script.acknowledgeWithout(C, script.put());
    assertThat(script.world.await(ask(X, A)).orElseThrow()).contains("every write");
    lag.lift();
    script.await(() -> script.group().seatOf(C).mark() == null);
    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  void norWhileTheDiskOfAnotherFailsOrAloneIsFull() {
    var full = new Fitness(false, List.of(), /* diskFull= */ true, /* logStuck= */ false);
    for (Fitness unfit : List.of(new Fitness(true, List.of()), full)) {
      report(C, unfit);
      assertThat(script.world.await(ask(X, A)).orElseThrow()).contains("can store more");
    }
    report(A, full);
    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  void norIfACoordinatorWouldReachOnlyOneReplica() {
    Fabric.Rule cut = script.fabric.cut(Y, C);
    script.world.await(script.begin(Y, script.put()));
    script.world.runFor(10 * SECONDS);

    assertThat(script.world.await(ask(X, A)).orElseThrow()).contains("writes through y");
    assertThat(script.world.await(ask(X, C))).isEmpty();

    script.world.await(rollouts(X).release(Hold.Kind.LEAVE, C.name()));
    cut.lift();
    script.world.runFor(10 * SECONDS);
    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  void thoughNoRequestHasTriedItsLink() {
    script.cluster.node(Y).front().coordinator().watchLinks();
    script.world.runFor(10 * SECONDS);
    Fabric.Rule cut = script.fabric.cut(Y, C);
    script.world.runFor(6 * SECONDS);

    assertThat(script.world.await(ask(X, A)).orElseThrow()).contains("writes through y");

    cut.lift();
    script.world.runFor(3 * SECONDS);
    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  void norToAReplicaWhileACoordinatorIsUpWithoutControllers() {
    script.cluster.node(X).control().controllers().forEach(node -> script.fabric.cut(Y, node));
    script.world.runFor(10 * SECONDS);

    assertThat(script.world.await(ask(X, A)).orElseThrow())
        .contains("y would fail, since it is up");

    script.crash(Y);
    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  @KnownBug("may-stop-overlooks-a-coordinator-that-is-cut-from-the-controllers")
  void norIfTheyHearItButItDoesNotHearThem() {
    script.cluster.node(X).control().controllers().forEach(node -> script.fabric.cut(node, Y));
    script.world.runFor(10 * SECONDS);

    assertThat(script.world.await(ask(X, A))).isPresent();
  }

  @Test
  void norToTheOnlyCoordinatorThatReachesAMajority() {
    script.fabric.cut(Y, B);
    script.fabric.cut(Y, C);
    var _ = script.begin(Y, script.put());
    script.world.runFor(10 * SECONDS);

    assertThat(script.world.await(ask(X, X)).orElseThrow())
        .contains("no other coordinator reaches");
    assertThat(script.world.await(ask(X, Y))).isEmpty();
  }

  @Test
  void norToAControllerWhoseFellowsDoNotHearEachOther() {
    var three = new Script(withThreeControllers());
    List<NodeId> voters = three.cluster.node(X).control().controllers();
    NodeId leader = three.world.await(three.cluster.node(X).control().status(SECONDS)).leader();
    List<NodeId> followers = voters.stream().filter(node -> !node.equals(leader)).toList();
    var rollouts = rollouts(three, X);
    three.fabric.cut(followers.getFirst(), followers.getLast());
    three.world.runFor(10 * SECONDS);

    assertThat(three.world.await(rollouts.askLeave(leader, Long.MAX_VALUE)).orElseThrow())
        .contains("could elect no leader");
    assertThat(three.world.await(rollouts.askLeave(followers.getFirst(), Long.MAX_VALUE)))
        .isEmpty();
  }

  @Test
  void norIfAMoveThatIsUnderWayWouldLeaveOneReplica() {
    var sameRack = new Script(inOneRack(A, D));
    sameRack.acknowledge(sameRack.put());
    sameRack.drive(D).setStalled(true);
    var rollouts = rollouts(sameRack, X);
    sameRack.world.runFor(3 * SECONDS);
    sameRack.beginMove(B, D);

    assertThat(sameRack.world.await(rollouts.askLeave(D, Long.MAX_VALUE))).isEmpty();
    assertThat(sameRack.world.await(rollouts.askLeave(A, Long.MAX_VALUE)).orElseThrow())
        .contains("once they have moved");
  }

  @Test
  void aDrainedNodeThatHasStoppedForGoodHoldsNoOtherRackBack() {
    script.world.await(new Operator(script.cluster.node(X).control()).drain(E, true));
    assertThat(script.world.await(ask(X, E))).isEmpty();
    script.crash(E);

    assertThat(script.world.await(ask(X, A))).isEmpty();
  }

  @Test
  void aNewIndexIsNotPlacedOnADiskThatFails() {
    report(E, new Fitness(true, List.of()));
    var spec = new CollectionSpec("new", 10, Mapping.DEFAULT);
    var orders = new CollectionOrders(script.cluster.node(X).control(), Requester.INSIDE);

    script.world.await(orders.create(spec, CollectionAdmin.Purpose.PLAIN, Map.of(), 0));

    assertThat(script.cluster.groups()).noneMatch(group -> group.members().contains(E));
  }

  private static Shape withThreeControllers() {
    Shape usual = Shape.withDefaults(3, 1);
    var members = new ArrayList<>(usual.members());
    for (String name : List.of("l", "m")) {
      members.add(new Member(new NodeId(name), name, List.of(Role.CONTROLLER), name, name));
    }
    return new Shape(members, 3, 1, usual.replication(), usual.control(), usual.scatter());
  }

  private static Shape inOneRack(NodeId one, NodeId other) {
    Shape usual = Shape.withDefaults(4, 1);
    List<Member> members =
        usual.members().stream()
            .map(
                it ->
                    it.id().equals(one) || it.id().equals(other)
                        ? new Member(it.id(), "shared", it.roles(), it.address(), it.http())
                        : it)
            .toList();
    return new Shape(members, 3, 1, usual.replication(), usual.control(), usual.scatter());
  }

  private void report(NodeId node, Fitness fitness) {
    script.cluster.node(node).control().reportFitnessFrom(() -> fitness);
    script.world.runFor(SECONDS);
  }

  @Test
  void aHoldEndsByTheClockOfMostNodes() {
    script.world.await(rollouts(X).hold(Hold.Kind.NODE, A.name(), clockMillis() + 5000));
    script
        .cluster
        .node(E)
        .control()
        .reportVitalsFrom(() -> new Vitals(1, true, Long.MAX_VALUE, 0, 0));
    script.world.runFor(3 * SECONDS);
    assertThat(script.world.await(rollouts(Y).holds())).hasSize(1);
    script.world.runFor(4 * SECONDS);
    assertThat(script.world.await(rollouts(Y).holds())).isEmpty();
  }

  /** Whoever has leave stops some time later, and returns with or without its disk. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void noWriteFailsAndNoAnswerIsPartialWhileNodesStopOnlyWithLeave(int seed) {
    var random = new Random(seed);
    var onLeave = new TreeSet<NodeId>();
    var stopped = new TreeSet<NodeId>();
    int restarts = 0;
    for (int step = 0; step < 150; step++) {
      NodeId node = DATA.get(random.nextInt(DATA.size()));
      if (stopped.remove(node)) {
        script.cluster.start(node);
        reportVitals(node);
        restarts++;
      } else if (onLeave.remove(node)) {
        script.crash(node);
        stopped.add(node);
        if (random.nextBoolean()) {
          script.drive(node).wipe();
        }
      } else if (script.world.await(ask(random.nextBoolean() ? X : Y, node)).isEmpty()) {
        onLeave.add(node);
      }
      script.acknowledge(script.put());
      assertThat(script.search().coverage().partial()).isFalse();
    }
    assertThat(restarts).isGreaterThan(3);
  }

  private CompletableFuture<Optional<String>> ask(NodeId coordinator, NodeId node) {
    return rollouts(coordinator).askLeave(node, Long.MAX_VALUE);
  }

  private Rollouts rollouts(NodeId coordinator) {
    return rollouts(script, coordinator);
  }

  private static Rollouts rollouts(Script script, NodeId coordinator) {
    return new Rollouts(
        script.cluster.node(coordinator).control(),
        nodes ->
            CompletableFuture.completedFuture(
                nodes.stream().filter(node -> script.cluster.node(node) == null).toList()),
        Requester.INSIDE);
  }

  private void reportVitals(NodeId node) {
    long process = ++processes;
    script
        .cluster
        .node(node)
        .control()
        .reportVitalsFrom(() -> new Vitals(process, true, clockMillis(), Long.MAX_VALUE, 0));
  }

  private long clockMillis() {
    return 1 + script.world.nanos() / MILLIS;
  }
}
