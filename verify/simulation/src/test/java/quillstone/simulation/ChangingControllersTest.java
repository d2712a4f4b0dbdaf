package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.control.ControlClient;
import quillstone.control.ControllerChoice;
import quillstone.control.Operator;
import quillstone.control.Rollouts;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.ClusterState;
import quillstone.control.status.Fitness;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.search.Answer;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.Fabric;

/** The real reads and the real leader, over a model of the log, while the controllers change. */
class ChangingControllersTest {
  private static final List<NodeId> ALL =
      Stream.of("k", "l", "m", "n", "o", "p", "q").map(NodeId::new).toList();
  private static final List<NodeId> FIRST = ALL.subList(0, 3);
  private static final List<NodeId> LAST = ALL.subList(4, 7);

  private static final Fitness FAILING = new Fitness(true, List.of());

  private final Script script = new Script(shape());

  @Test
  void aCoordinatorThatKnowsOnlyFormerControllersGetsNoReadFromThem() {
    change(FIRST);
    Runnable cure = script.cluster.isolate(Y);
    change(LAST);
    long revision = commit();
    Fabric.Rule unaware =
        script.fabric.drop(sent -> sent.to().equals(Y) && !FIRST.contains(sent.from()));
    cure.run();

    var read = control(Y).read(5 * SECONDS);
    script.world.runFor(2 * SECONDS);
    assertThat(read).isNotDone();

    unaware.lift();
    assertThat(script.world.await(read).groups().revision()).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void aNodeWhoseControllersAreAllGoneIsCalledByTheNewOnes() {
    change(FIRST);
    script.world.machine(Y).pause();
    change(LAST);
    FIRST.forEach(script::crash);
    script.acknowledgeWithout(C, script.takedown());
    script.world.machine(Y).resume();

    assertThat(script.world.await(control(Y).read(5 * SECONDS)).groups().marks()).isNotEmpty();
  }

  /** With a replica that lags, each takedown needs a mark, and each search the marks. */
  @Test
  void threeBecomeFiveAndThreeOthersWithNoPartialAnswerAndNoFailedTakedown() {
    change(FIRST);
    var _ = script.fabric.starve(C, Traffic.CHANGES);
    var answers = new ArrayList<CompletableFuture<Answer>>();
    var takedowns = new ArrayList<CompletableFuture<Outcome>>();

    for (List<NodeId> wanted : List.of(ALL.subList(0, 5), LAST)) {
      var _ = choice().choose(wanted);
      for (int i = 0; i < 400; i++) {
        answers.add(script.client(Y).search(Script.EVERYTHING, false, 250 * MILLIS));
        if (i % 10 == 0) {
          takedowns.add(script.begin(X, Filing.takedown("filing-" + answers.size(), i)));
        }
        script.world.runFor(7 * MILLIS);
      }
      assertThat(control(Y).controllers()).isEqualTo(wanted);
    }

    assertThat(answers)
        .map(script.world::await)
        .allMatch(answer -> answer instanceof Answer.Found found && !found.coverage().partial());
    assertThat(takedowns).map(script.world::await).hasOnlyElementsOfType(Outcome.Written.class);
  }

  @Test
  void aSeatGoesToASpareThatIsFitAndNotDrained() {
    List<NodeId> fit = addSpares();
    control(fit.get(0)).reportFitnessFrom(() -> FAILING);
    script.world.await(new Operator(control(X)).drain(fit.get(1), true));

    script.crash(FIRST.getLast());

    awaitVoters(FIRST.get(0), FIRST.get(1), fit.get(2));
  }

  @Test
  void aVoterThatIsUpButUnfitCountsAsAway() {
    List<NodeId> fit = addSpares();
    control(FIRST.getLast()).reportFitnessFrom(() -> FAILING);
    script.world.runFor(SECONDS);

    var rollouts = new Rollouts(control(X), CompletableFuture::completedFuture, Requester.INSIDE);
    assertThat(script.world.await(rollouts.askLeave(K, Long.MAX_VALUE)).orElseThrow())
        .contains("2 other controllers must vote");
    awaitVoters(FIRST.get(0), FIRST.get(1), fit.get(0));
  }

  /** The founders that a change drops are retired, so only nodes that join later are spares. */
  private List<NodeId> addSpares() {
    change(FIRST);
    List<NodeId> spares = Stream.of("r", "s", "t").map(NodeId::new).toList();
    spares.forEach(
        id ->
            script.cluster.add(
                new Member(id, id.name(), List.of(Role.CONTROLLER), id.name(), id.name())));
    script.world.runFor(3 * SECONDS);
    return spares;
  }

  private void awaitVoters(NodeId... voters) {
    var _ =
        script.world.runUntil(() -> control(X).controllers().equals(List.of(voters)), 90 * SECONDS);
    assertThat(control(X).controllers()).containsExactly(voters);
  }

  @Test
  void aBadChoiceChangesNothing() {
    script.crash(ALL.getLast());
    script.world.runFor(3 * SECONDS);
    for (List<NodeId> wanted :
        List.of(
            ALL.subList(0, 4),
            List.of(K, K, K),
            LAST,
            List.of(K, ALL.get(1), C),
            List.of(K, ALL.get(1), new NodeId("z")))) {
      assertThatThrownBy(() -> script.world.await(choice().choose(wanted)))
          .hasCauseInstanceOf(IllegalArgumentException.class);
    }
    assertThat(script.cluster.register().ledger().controllers()).isNull();
  }

  @Test
  void aSoleControllerIsNotChanged() {
    var sole = new Script();
    var choice = new ControllerChoice(sole.cluster.node(X).control(), Requester.INSIDE);

    assertThatThrownBy(() -> sole.world.await(choice.choose(FIRST)))
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("one controller");
    assertThat(sole.cluster.register().ledger().controllers()).isNull();
  }

  /** Y is paused, or hears only some controllers. The wish changes half way. */
  @Test
  void noReadMissesACommandThatHadEnded() {
    int answered = 0;
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      change(pick(random, 3));
      List<NodeId> heard = pick(random, 2 + random.nextInt(4));
      Fabric.Rule deaf =
          script.fabric.drop(sent -> sent.to().equals(Y) && !heard.contains(sent.from()));
      if (random.nextBoolean()) {
        script.world.machine(Y).pauseFor(random.nextLong(2 * SECONDS));
      }
      for (int step = 0; step < 12; step++) {
        if (step % 6 == 0) {
          var _ = choice().choose(pick(random, random.nextBoolean() ? 3 : 5));
        }
        script.world.runFor(random.nextLong(400 * MILLIS));
        long due = commit();
        var read = control(Y).read(200 * MILLIS).exceptionally(_ -> null);
        ClusterState state = script.world.await(read);
        if (state != null) {
          answered++;
          assertThat(state.groups().revision()).as("seed %d", seed).isGreaterThanOrEqualTo(due);
        }
      }
      deaf.lift();
    }
    assertThat(answered).isGreaterThan(100);
  }

  private static List<NodeId> pick(Random random, int count) {
    var shuffled = new ArrayList<>(ALL);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  /** Gives the revision after a command that raises it. */
  private long commit() {
    var boot =
        new ShardCommand.Boot(
            new NodeId("none"), Long.MAX_VALUE, LogPosition.START, ShardSet.EMPTY);
    return script.world.await(control(X).submit(boot, 10 * SECONDS)).state().groups().revision();
  }

  private void change(List<NodeId> wanted) {
    script.world.runFor(3 * SECONDS);
    script.world.await(choice().choose(wanted));
    script.await(() -> control(X).controllers().equals(wanted.stream().sorted().toList()));
    script.world.runFor(SECONDS);
  }

  private ControllerChoice choice() {
    return new ControllerChoice(control(X), Requester.INSIDE);
  }

  private ControlClient control(NodeId node) {
    return script.cluster.node(node).control();
  }

  private static Shape shape() {
    Shape usual = Shape.withDefaults(3, 1);
    var members = new ArrayList<>(usual.members());
    for (NodeId id : ALL.subList(1, ALL.size())) {
      members.add(new Member(id, id.name(), List.of(Role.CONTROLLER), id.name(), id.name()));
    }
    return new Shape(members, 3, 1, usual.replication(), usual.control(), usual.scatter());
  }
}
