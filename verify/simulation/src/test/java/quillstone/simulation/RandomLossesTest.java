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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.ControlClient;
import quillstone.control.ControllerChoice;
import quillstone.control.Operator;
import quillstone.control.state.Ledger;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.client.Client;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimCluster;
import quillstone.simulation.cluster.SimNode;
import quillstone.testkit.world.Fabric;

/**
 * Changes of the controllers, old copies of their log, accepted losses, and controllers and data
 * nodes that return afterwards. A supervisor starts each node again that exits.
 */
class RandomLossesTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(10 * SECONDS, Requester.INSIDE);
  private static final List<NodeId> FIRST = ids("k", "l", "m");
  private static final List<NodeId> SECOND = ids("n", "o", "p");
  private static final List<NodeId> OLD = List.of(A, B, C);
  private static final List<NodeId> NEW = List.of(D, E, new NodeId("f"));
  private static final Pattern EXIT = Pattern.compile("(\\w+) has acted on");

  private final Script script = new Script(shape());
  private final SimCluster cluster = script.cluster;
  private final Map<NodeId, Runnable> away = new TreeMap<>();

  /** By index, the takedown that it was given. */
  private final Map<String, Write> told = new TreeMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingIsForgottenNoTwoLeadAndEveryWaitEnds(int seed) {
    var random = new Random(new Random(seed).nextLong());
    int copy = copyOf(FIRST);
    if (random.nextBoolean()) {
      create("early");
    }
    boolean changed = random.nextBoolean();
    if (changed) {
      copyOf(SECOND);
    }
    boolean apart = random.nextBoolean();
    if (apart) {
      keepAway(OLD);
    } else if (random.nextBoolean()) {
      await(new Operator(control(X)).drain(OLD, true));
      runFor(random.nextLong(5 * SECONDS));
    }
    create("late");
    keepAway(apart ? NEW : pick(random, 1 + random.nextInt(3), OLD, NEW));
    lose(copy, changed);
    if (apart) {
      bringBack(OLD);
    }
    runFor(random.nextLong(8 * SECONDS));

    for (NodeId node : pick(random, away.size(), List.copyOf(away.keySet()), List.of())) {
      bringBack(List.of(node));
      runFor(random.nextLong(2 * SECONDS));
    }

    assertWhole();
    if (random.nextBoolean()) {
      create("last");
      lose(copy, /* leavesBehind= */ false);
      assertWhole();
    }
  }

  @Test
  void aCopyWithNoIndexWaitsForTheDataNodes() {
    await(service().delete(List.of(0), /* separate= */ true, TERMS));
    until(() -> cluster.groups().isEmpty());
    int copy = copyOf(FIRST);
    create("late");
    keepAway(OLD);
    keepAway(NEW);

    lose(copy, /* leavesBehind= */ false);
    runFor(10 * SECONDS);

    assertThat(waits()).anyMatch(wait -> wait.contains("[a, b, c, d, e, f]"));
    bringBack(OLD);
    bringBack(NEW);
    assertWhole();
  }

  @Test
  void anIndexThatOnlyLateNodesKnowIsTakenIn() {
    loseAnIndexOfTheNewNodes();
    Write since = script.put();
    script.acknowledge(since);

    bringBack(List.of(D));
    runFor(5 * SECONDS);
    assertThat(waits()).anyMatch(wait -> wait.contains("join once [e, f]"));
    bringBack(NEW.subList(1, 3));

    assertWhole();
    assertThat(script.get().body()).isEqualTo(since.body());
  }

  @Test
  void aNodeThatHasJoinedWithoutItCopiesItFromTheLateOnes() {
    loseAnIndexOfTheNewNodes();
    script.drive(D).wipe();
    bringBack(List.of(D));
    runFor(5 * SECONDS);

    bringBack(NEW.subList(1, 3));

    assertWhole();
  }

  @Test
  void ifTheCatalogHasChangedSinceTheLateNodesKeepTheirsUntilTheOperatorGivesItUp() {
    loseAnIndexOfTheNewNodes();
    told.clear();
    create("since");

    bringBack(NEW);
    runFor(10 * SECONDS);

    assertThat(NEW).noneMatch(this::hasJoined);
    assertThat(waits()).anyMatch(wait -> wait.contains("--without d,e,f"));
    assertThat(await(control(X).acceptLoss(Requester.INSIDE, 0, NEW, SECONDS))).isTrue();
    assertWhole();
    assertThat(waits()).noneMatch(wait -> wait.contains("--without"));
  }

  @Test
  void butNotIfTheirFoldersCouldPassForThoseOfAnotherIndex() {
    int copy = copyOf(FIRST);
    lose(copy, /* leavesBehind= */ false);
    assertWhole();
    keepAway(OLD);
    create("late");
    keepAway(NEW);
    lose(copy, /* leavesBehind= */ false);
    bringBack(OLD);
    until(() -> hasJoined(X) && OLD.stream().allMatch(script::serves));
    told.clear();
    create("since");
    bringBack(NEW);
    runFor(10 * SECONDS);

    await(control(X).acceptLoss(Requester.INSIDE, 0, NEW, SECONDS));
    runFor(10 * SECONDS);

    assertThat(NEW).noneMatch(this::hasJoined);
    assertThat(waits()).anyMatch(wait -> wait.contains("empty folder"));
    NEW.forEach(script::crash);
    NEW.forEach(node -> script.drive(node).wipe());
    NEW.forEach(cluster::start);
    assertWhole();
  }

  @Test
  void aShardThatHadMovedUnknownToItsFirstNodesIsMergedIn() {
    int copy = copyOf(FIRST);
    List<Runnable> oldDisks = new ArrayList<>();
    for (NodeId node : OLD) {
      var image = script.drive(node).snapshot();
      oldDisks.add(() -> script.drive(node).restore(image));
    }
    await(new Operator(control(X)).drain(OLD, true));
    until(() -> script.group().members().equals(NEW) && !script.group().moving());
    script.acknowledge(script.takedown());
    keepAway(OLD);
    keepAway(NEW);
    oldDisks.forEach(Runnable::run);
    lose(copy, /* leavesBehind= */ false);
    bringBack(OLD);
    until(() -> OLD.stream().allMatch(script::serves));

    bringBack(List.of(D));
    until(() -> hasJoined(D));

    assertThat(script.group().leftOut()).contains(E);
    bringBack(NEW.subList(1, 3));
    until(() -> script.group().leftOut().isEmpty());
    assertThat(script.get().version().takenDown()).isTrue();
  }

  @Test
  void controllersThatReturnWithTheLostLogAreNotFollowed() {
    int copy = copyOf(FIRST);
    copyOf(SECOND);
    create("late");
    lose(copy, /* leavesBehind= */ true);
    until(() -> hasJoined(X));

    bringBack(SECOND);

    assertWhole();
    Fabric.Rule cut =
        script.fabric.drop(sent -> sent.to().equals(A) && FIRST.contains(sent.from()));
    SECOND.forEach(script::crash);
    for (NodeId node : SECOND) {
      script.drive(node).wipe();
    }
    Fabric.Rule unaware =
        script.fabric.drop(sent -> SECOND.contains(sent.to()) && FIRST.contains(sent.from()));
    SECOND.forEach(cluster::start);
    script.crash(A);
    cluster.start(A);
    runFor(5 * SECONDS);
    assertThat(SECOND).as("they lead again").allMatch(this::hasJoined);
    assertThat(hasJoined(A)).isFalse();
    cut.lift();
    unaware.lift();
    assertWhole();
  }

  /** Until a real node is referred to a retired controller, neither knows the other's address. */
  @Test
  void aFollowerRefersTheNodesToALeaderThatTheyNoLongerCall() {
    NodeId follower = FIRST.getFirst();
    List<NodeId> retired = SECOND.subList(0, 2);
    int copy = copyOf(Stream.concat(Stream.of(follower), retired.stream()).toList());
    copyOf(FIRST);
    keepAway(List.of(follower));
    lose(copy, /* leavesBehind= */ false);
    var unaware = new HashSet<>(cluster.shape().withRole(Role.DATA));
    script.fabric.watch(
        sent -> {
          if (sent.from().equals(follower) && sent.message() instanceof Reply.Referral) {
            unaware.remove(sent.to());
          }
        });
    var _ =
        script.fabric.drop(
            sent ->
                (retired.contains(sent.from()) && unaware.contains(sent.to()))
                    || (unaware.contains(sent.from()) && retired.contains(sent.to())));
    runFor(SECONDS);

    bringBack(List.of(follower));

    until(() -> hasJoined(X));
    assertThat(control(X).controllers()).containsAll(retired);
  }

  @Test
  void noReplicaTakesEvidenceFromBeforeTheLoss() {
    int copy = copyOf(FIRST);
    Evidence old = await(cluster.node(X).front().evidence().gather());
    lose(copy, /* leavesBehind= */ false);
    assertWhole();

    var fresh = new CompletableFuture<Boolean>();
    var verdict =
        new Prover.Verdict() {
          @Override
          public void fresh(ShardSet shards) {
            fresh.complete(true);
          }

          @Override
          public void unproven(ShardSet shards) {
            fresh.complete(false);
          }
        };
    SimNode.Data data = cluster.node(script.group().members().getFirst()).data();
    data.loop().execute(() -> data.replica().prove(Script.SHARD, old, 0, verdict));

    assertThat(await(fresh)).isFalse();
  }

  private void loseAnIndexOfTheNewNodes() {
    int copy = copyOf(FIRST);
    keepAway(OLD);
    create("late");
    keepAway(NEW);
    lose(copy, /* leavesBehind= */ false);
    bringBack(OLD);
    until(() -> hasJoined(X) && hasJoined(Y) && OLD.stream().allMatch(script::serves));
  }

  private void assertWhole() {
    until(() -> cluster.shape().members().stream().map(Member::id).allMatch(this::hasJoined));
    runFor(5 * SECONDS);
    until(() -> cluster.groups().stream().allMatch(g -> g.servingCount() == 3 && !g.moving()));
    told.forEach(
        (name, takedown) -> {
          CollectionEntry index = ledger().catalog().named(name);
          assertThat(index).as(name).isNotNull();
          var found = await(service().documentsOf(index).get(List.of(takedown.id()), 5 * SECONDS));
          assertThat(((Outcome.Found) found.getFirst()).change().action())
              .isEqualTo(takedown.action());
        });
    for (int i = 0; i < 10; i++) {
      Map<String, String> setting = Map.of("a", "value " + script.world.nanos());
      await(new Operator(control(X)).configure(setting, List.of()));
      assertThat(ledger().settings()).isEqualTo(setting);
      runFor(130 * MILLIS);
    }
    for (Member member : cluster.shape().members()) {
      assertThat(control(member.id()).controllers()).as(member.id().name()).isEqualTo(FIRST);
    }
  }

  /** Makes these the controllers, and gives a copy of their log. */
  private int copyOf(List<NodeId> controllers) {
    runFor(3 * SECONDS);
    await(new ControllerChoice(control(X), Requester.INSIDE).choose(controllers));
    until(() -> control(X).controllers().equals(controllers));
    runFor(SECONDS);
    return cluster.register().length();
  }

  private void lose(int copy, boolean leavesBehind) {
    if (leavesBehind) {
      keepAway(SECOND);
      cluster.register().leaveBehind(SECOND);
    }
    List<NodeId> last = control(X).controllers();
    cluster.acceptLoss(copy);
    cluster.running().forEach(node -> node.control().remember(last));
  }

  private void create(String name) {
    runFor(3 * SECONDS);
    var spec = new CollectionSpec(name, 2, Mapping.DEFAULT);
    await(service().create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    Write takedown = script.takedown();
    CollectionEntry index = service().catalog().named(name);
    assertThat(await(service().documentsOf(index).write(List.of(takedown), 5 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    told.put(name, takedown);
  }

  private void keepAway(List<NodeId> nodes) {
    nodes.forEach(node -> away.put(node, cluster.keepAway(node)));
  }

  private void bringBack(List<NodeId> nodes) {
    nodes.forEach(node -> away.remove(node).run());
  }

  private boolean hasJoined(NodeId node) {
    return cluster.node(node) != null
        && control(node).joined().isDone()
        && !control(node).joined().isCompletedExceptionally()
        && (!List.of(X, Y).contains(node) || Client.all(cluster).size() == 2);
  }

  private List<String> waits() {
    return await(control(X).status(SECONDS)).waits();
  }

  private <T> T await(CompletableFuture<T> result) {
    until(result::isDone);
    return result.join();
  }

  private void runFor(long nanos) {
    long end = script.world.nanos() + nanos;
    until(() -> script.world.nanos() >= end);
  }

  private void until(BooleanSupplier condition) {
    long end = script.world.nanos() + 60 * SECONDS;
    while (!condition.getAsBoolean()) {
      assertThat(script.world.nanos()).as("the wait ends: %s", cluster.groups()).isLessThan(end);
      try {
        script.world.runFor(10 * MILLIS);
      } catch (RuntimeException failure) {
        NodeId exited = nodeThatExits(failure);
        script.crash(exited);
        script.world.after(300 * MILLIS, () -> cluster.start(exited));
      }
    }
  }

  private static NodeId nodeThatExits(RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      Matcher exit = EXIT.matcher(String.valueOf(cause.getMessage()));
      if (exit.find()) {
        return new NodeId(exit.group(1));
      }
    }
    throw failure;
  }

  private static List<NodeId> pick(Random random, int count, List<NodeId> some, List<NodeId> more) {
    var shuffled = new ArrayList<>(some);
    shuffled.addAll(more);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  private ControlClient control(NodeId node) {
    return cluster.node(node).control();
  }

  private CollectionService service() {
    return cluster.node(X).front().collections();
  }

  private Ledger ledger() {
    return cluster.register().ledger();
  }

  private static List<NodeId> ids(String... names) {
    return Stream.of(names).map(NodeId::new).toList();
  }

  private static Shape shape() {
    Shape usual = Shape.withDefaults(6, 1);
    var members = new ArrayList<>(usual.members());
    for (NodeId id : ids("l", "m", "n", "o", "p")) {
      members.add(new Member(id, id.name(), List.of(Role.CONTROLLER), id.name(), id.name()));
    }
    return new Shape(members, 3, 1, usual.replication(), usual.control(), usual.scatter());
  }
}
