package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Request;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** Writes of one id that overtake each other, also while only two replicas can say who did. */
class OvertakenWritesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 300);

  private Script s = new Script();
  private final Random random = new Random(Long.getLong("seed", 1));
  private @Nullable String routing;
  private int serial;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofThreePutsOneCreates(boolean paused) {
    slowDown(paused);
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(race("ppp", round))
          .hasOnlyElementsOfType(Outcome.Written.class)
          .filteredOn(each -> !((Outcome.Written) each).wasLive())
          .hasSize(1);
    }
  }

  @Test
  void aPutAndADeleteAreBothAnsweredWithAReplicaPaused() {
    slowDown(/* paused= */ true);
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(race("pd", round)).hasOnlyElementsOfType(Outcome.Written.class);
    }
  }

  /** The oracle judges these. A write that a third has read before it was overtaken is in doubt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void amongReadersFewAreLeftInDoubt(boolean paused) {
    slowDown(paused);
    long inDoubt = 0;
    for (int round = 0; round < ROUNDS; round++) {
      List<Outcome> answers = race("ppdgdgg", round);
      assertThat(answers).doesNotHaveAnyElementsOfTypes(Outcome.Unknown.class);
      inDoubt +=
          answers.stream()
              .filter(it -> it instanceof Outcome.Written done && done.inDoubt())
              .count();
    }
    assertThat(inDoubt).isLessThan(ROUNDS / 8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOfOneRoutingAreAllAcknowledged(boolean paused) {
    s = Script.withRoutings(/* upgrading= */ false);
    routing = "a";
    slowDown(paused);
    for (int round = 0; round < ROUNDS / 3; round++) {
      assertThat(race("ppdgdgg", round))
          .hasOnlyElementsOfTypes(Outcome.Written.class, Outcome.Found.class);
    }
  }

  @Test
  void aPutThatArrivesBeforeTheDeleteThatOvertookItComesAfterIt() {
    s.fabric.hold(to(C));
    Fabric.Rule first = s.fabric.hold(any(Request.Store.class).and(sentBy(X)));
    Fabric.Rule second = s.fabric.hold(any(Request.Store.class).and(sentBy(Y)));
    var put = begin(X, s.put());
    s.await(() -> first.count() > 0);
    var delete = begin(Y, s.delete());
    s.await(() -> second.count() > 0);

    first.lift();
    s.world.runFor(300 * MILLIS);
    second.lift();

    assertThat(List.of(s.world.await(put), s.world.await(delete)))
        .allMatch(each -> each instanceof Outcome.Written written && !written.wasLive());
    assertThat(s.get().head().live()).isTrue();
  }

  /** In some rounds the rival is in the log, and not yet in the index, as the put is answered. */
  @Test
  void aPutThatArrivesJustAheadOfItsRivalComesAfterIt() {
    for (int round = 0; round < 40; round++) {
      String id = ID + round;
      var one = new Write(Action.PUT, id, 0, Filing.source(++serial, 1));
      var two = new Write(Action.PUT, id, 0, Filing.source(++serial, 1));
      Fabric.Rule first = s.fabric.hold(carrying(one));
      Fabric.Rule second = s.fabric.hold(carrying(two));
      var overtaken = begin(X, one);
      s.await(() -> first.count() > 0);
      var rival = begin(Y, two);
      s.await(() -> second.count() > 0);

      first.lift();
      s.world.runFor(round * MILLIS / 10);
      second.lift();

      s.world.await(rival);
      s.world.await(overtaken);
      Outcome read = s.world.await(s.client(Y).get(List.of(id), SECONDS)).getFirst();
      assertThat(((Outcome.Found) read).change().body()).isEqualTo(one.body());
    }
  }

  @Test
  void aReaderWaitsForTheRivalOfAnOvertakenPut() {
    readBetweenAPutAndItsRival(/* rivalsDelayNanos= */ 20 * MILLIS);
  }

  @Test
  @KnownBug("an-overtaken-put-says-updated-though-its-text-is-not-the-one-that-stands")
  void evenIfTheRivalIsHeldUpToo() {
    readBetweenAPutAndItsRival(/* rivalsDelayNanos= */ 500 * MILLIS);
  }

  private void readBetweenAPutAndItsRival(long rivalsDelayNanos) {
    s.world.runFor(10 * SECONDS);
    Write one = s.put();
    Write two = s.put();
    Fabric.Rule first = s.fabric.hold(carrying(one).and(sentBy(X)));
    Fabric.Rule second = s.fabric.hold(carrying(two));
    var overtaken = begin(X, one);
    s.await(() -> first.count() > 0);
    var rival = begin(Y, two);
    s.await(() -> second.count() > 0);

    first.lift();
    s.world.runFor(10 * MILLIS);
    var read = s.client(Y).get(List.of(ID), 30 * SECONDS);
    s.world.runFor(rivalsDelayNanos);
    second.lift();

    s.world.await(read);
    s.world.await(rival);
    boolean updated = ((Outcome.Written) s.world.await(overtaken)).wasLive();
    assertThat(s.get().body()).isEqualTo((updated ? one : two).body());
  }

  /** Only C has the put, and the others do not know that a reader has found it there. */
  @Test
  void aReaderDoesNotShowAPutThatIsToBeStoredAfresh() {
    s.fabric.drop(any(Request.Fetch.class));
    Fabric.Rule own = s.fabric.hold(any(Request.Store.class).and(sentBy(X)).and(to(A, B)));
    Write slow = s.put();
    var put = begin(X, slow);
    s.await(() -> own.count() > 0);
    Fabric.Rule notB = s.fabric.drop(sentBy(Y).and(to(B)));
    Fabric.Rule writeBack = s.fabric.hold(carrying(slow).and(sentBy(Y)));
    var get = s.client(Y).get(List.of(ID), 30 * SECONDS).thenApply(List::getFirst);
    s.await(() -> writeBack.count() > 0);
    notB.lift();
    s.fabric.hold(to(C));
    s.world.await(begin(Y, s.delete()));

    Fabric.Rule afresh = s.fabric.hold(any(Request.ReadVersions.class).and(sentBy(X)));
    own.lift();
    s.await(() -> afresh.count() > 0);
    writeBack.lift();

    assertThat(((Outcome.Found) s.world.await(get)).change().head().live()).isFalse();
    afresh.lift();
    assertThat(s.world.await(put)).isInstanceOf(Outcome.Written.class);
    assertThat(s.get().body()).isEqualTo(slow.body());
  }

  /** The last put reads the first, which only B has, so it claims nothing that could be ceded. */
  @Test
  void aVersionedPutDoesNotLeaveItsCreationToAPutThatCreatesNothing() {
    s.fabric.drop(any(Request.Fetch.class));
    Write plain = s.put();
    Fabric.Rule first = s.fabric.hold(carrying(plain).and(to(A, C)));
    var stranded = begin(X, plain);
    s.await(() -> first.count() > 0);
    Fabric.Rule notB = s.fabric.drop(sentBy(Y).and(to(B)));
    Write numbered = s.put(15);
    Fabric.Rule second = s.fabric.hold(carrying(numbered));
    var versioned = begin(Y, numbered);
    s.await(() -> second.count() > 0);
    s.world.runFor(300 * MILLIS);
    notB.lift();
    Fabric.Rule notC = s.fabric.drop(sentBy(Y).and(to(C)));
    Outcome last = s.world.await(begin(Y, s.put()));
    notC.lift();

    second.lift();
    s.world.await(versioned);
    first.lift();

    assertThat(List.of(s.world.await(stranded), s.world.await(versioned), last))
        .map(each -> ((Outcome.Written) each).wasLive())
        .containsExactly(true, false, true);
    assertThat(s.get().body()).isEqualTo(numbered.body());
  }

  /** C was never marked, so B recovers from it, and the two serve without the first put. */
  @Test
  void aPutThatIsLostBeforeItIsSettledDoesNotKeepItsCreation() {
    loseAPutAndCreateAgain(() -> {});
  }

  @Test
  void norIfThoseThatClearedItsRivalRestartAgain() {
    loseAPutAndCreateAgain(
        () -> {
          restartAll(B, C);
          s.fabric.drop(sentBy(X).and(to(A)));
        });
  }

  @Test
  void norIfItIsThenSettledByOneOfThemAndTheReplicaThatKeptIt() {
    loseAPutAndCreateAgain(
        () -> {
          restartAll(B);
          s.fabric.drop(sentBy(X).and(to(C)));
        });
  }

  /** D has never restarted, and knows of no claim. */
  @Test
  void norIfOneOfThemThenLeavesItsSeatToANewcomer() {
    loseAPutAndCreateAgain(
        () -> {
          moveToD(B);
          s.fabric.drop(sentBy(X).and(to(C)));
        });
  }

  private void moveToD(NodeId from) {
    var move = new ShardCommand.BeginMove(Script.SHARD, from, D);
    s.world.await(s.cluster.node(Y).control().submit(move, SECONDS));
    s.await(() -> s.serves(D));
  }

  private void restartAll(NodeId... nodes) {
    List.of(nodes).forEach(s::restart);
    s.await(() -> s.serves(B) && s.serves(C));
  }

  private void loseAPutAndCreateAgain(Runnable afterwards) {
    s.world.runFor(SECONDS);
    s.fabric.drop(any(Request.Fetch.class).and(sentBy(A, B, C)));
    Fabric.Rule notC = s.fabric.drop(sentBy(X).and(to(C)));
    Fabric.Rule noMark = s.fabric.drop(sentBy(X).and(to(K)));
    Write lost = s.put();
    var first = begin(X, lost);
    s.world.runFor(100 * MILLIS);
    Fabric.Rule notAgain = s.fabric.drop(carrying(lost));
    Fabric.Rule notA = s.fabric.drop(to(A).and(sentBy(B, C, Y)));
    s.restartEmpty(B);
    s.await(() -> s.serves(B));
    Outcome second = s.world.await(begin(Y, s.put()));
    notA.lift();
    afterwards.run();

    List.of(notC, noMark, notAgain).forEach(Fabric.Rule::lift);

    assertThat(List.of(s.world.await(first), second))
        .map(each -> ((Outcome.Written) each).wasLive())
        .containsExactly(true, false);
  }

  /** It comes last by its number. With {@code apart}, no replica knows of both the others. */
  @ParameterizedTest(name = "apart: {0}")
  @ValueSource(booleans = {false, true})
  void aVersionedPutDoesNotSayUpdatedOnceItsRivalsDocumentIsDeleted(boolean apart) {
    s.world.runFor(SECONDS);
    Write numbered = s.put(5);
    Fabric.Rule held = s.fabric.hold(carrying(numbered));
    var versioned = begin(X, numbered);
    s.await(() -> held.count() > 0);
    Fabric.Rule notC = s.fabric.drop(sentBy(Y).and(to(C)).and(_ -> apart));
    s.world.await(begin(Y, s.put()));
    notC.lift();
    s.fabric.drop(sentBy(Y).and(to(A)).and(_ -> apart));
    s.world.await(begin(Y, s.delete()));
    s.fabric.drop(sentBy(X).and(to(B)));

    held.lift();

    assertThat(s.world.await(versioned))
        .matches(put -> !(put instanceof Outcome.Written written && written.wasLive()));
    assertThat(s.get().body()).isEqualTo(numbered.body());
  }

  /** A and B have kept it, though they have since seen too many writes to recall its claim. */
  @Test
  void aCreationKeepsItsCreditThoughTheThirdReplicaRestartsBeforeItIsSettled() {
    s.world.runFor(SECONDS);
    Fabric.Rule notC = s.fabric.drop(sentBy(X).and(to(C)));
    Fabric.Rule noMark = s.fabric.drop(sentBy(X).and(to(K)));
    var first = begin(X, s.put());
    s.world.runFor(100 * MILLIS);
    for (int i = 0; i < 40; i++) {
      s.world.await(begin(Y, s.put()));
    }
    s.restart(C);

    List.of(notC, noMark).forEach(Fabric.Rule::lift);

    assertThat(s.world.await(first))
        .matches(put -> put instanceof Outcome.Written written && !written.wasLive());
  }

  /** Had it no credit, the delete would leave it with no true answer. */
  @Test
  void aCreationWaitsForTheWordOfTheThirdReplicaIfOneThatHadItRestarts() {
    createAndDeleteBeforeItIsSettled(
        () -> {
          restartAll(B);
          Fabric.Rule slow = s.fabric.hold(any(Request.Store.class).and(to(C)));
          return () -> {
            s.await(() -> slow.count() > 0);
            s.world.runFor(90 * MILLIS);
            slow.lift();
          };
        });
  }

  @Test
  void aCreationKeepsItsCreditThoughOneThatHadItMovesAndTheThirdIsAway() {
    createAndDeleteBeforeItIsSettled(
        () -> {
          moveToD(B);
          s.fabric.drop(sentBy(X).and(to(C)));
          return () -> {};
        });
  }

  /** The fault gives what is to happen once the put is sent again. */
  private void createAndDeleteBeforeItIsSettled(Supplier<Runnable> fault) {
    s.world.runFor(SECONDS);
    Fabric.Rule notC = s.fabric.drop(sentBy(X).and(to(C)));
    Fabric.Rule noMark = s.fabric.drop(sentBy(X).and(to(K)));
    Write put = s.put();
    var first = begin(X, put);
    s.world.runFor(100 * MILLIS);
    Fabric.Rule notAgain = s.fabric.drop(carrying(put).and(sentBy(X)));
    s.world.await(begin(Y, s.delete()));
    Runnable afterwards = fault.get();

    List.of(notC, noMark, notAgain).forEach(Fabric.Rule::lift);
    afterwards.run();

    assertThat(s.world.await(first))
        .matches(answer -> answer instanceof Outcome.Written written && !written.wasLive());
  }

  /**
   * The second put follows its first, which only C has, and so changes nothing that it knows of.
   */
  @ParameterizedTest(name = "in a view of {0} s, during an upgrade: {1}")
  @CsvSource({"1, false", "10, false", "1, true", "10, true"})
  void aPutIsNotAcknowledgedOnceOneOfAnotherRoutingHasOvertakenIt(int seconds, boolean upgrading) {
    s = Script.withRoutings(upgrading);
    s.acknowledge(new Write(Action.PUT, "other", 0, Filing.source(++serial, 1)));
    s.world.runFor(seconds * SECONDS);
    s.fabric.drop(any(Request.Fetch.class));
    Write first = s.put().withRouting("b");
    Fabric.Rule stranded = s.fabric.hold(carrying(first).and(to(A, B)));
    var _ = begin(X, first);
    s.await(() -> stranded.count() > 0);
    Write second = s.put().withRouting("b");
    Fabric.Rule held = s.fabric.hold(carrying(second).and(to(A, B)));
    var answer = begin(X, second);
    s.await(() -> held.count() > 0);
    s.fabric.drop(sentBy(Y).and(to(C)));
    assertThat(s.world.await(begin(Y, s.put().withRouting("a"))))
        .isInstanceOf(Outcome.Written.class);

    held.lift();

    assertThat(s.world.await(answer)).isNotInstanceOf(Outcome.Written.class);
  }

  private void slowDown(boolean paused) {
    if (paused) {
      s.fabric.hold(to(C));
    }
    s.fabric.setLatency(_ -> (long) (random.nextDouble() * random.nextDouble() * 400 * MILLIS));
  }

  /** Begins a put, a delete or a {@code GET} for each letter, and gives their answers. */
  private List<Outcome> race(String kinds, int round) {
    String id = ID + round;
    var answers = new ArrayList<CompletableFuture<Outcome>>();
    for (int kind : kinds.chars().toArray()) {
      NodeId coordinator = random.nextBoolean() ? X : Y;
      answers.add(
          switch (kind) {
            case 'p' ->
                begin(
                    coordinator,
                    new Write(Action.PUT, id, 0, Filing.source(++serial, 1)).withRouting(routing));
            case 'd' ->
                begin(
                    coordinator, new Write(Action.DELETE, id, 0, new byte[0]).withRouting(routing));
            default ->
                s.client(coordinator).get(List.of(id), 30 * SECONDS).thenApply(List::getFirst);
          });
      s.world.runFor(random.nextInt(kind == 'g' ? 800 : 100) * MILLIS);
    }
    return answers.stream().map(s.world::await).toList();
  }

  private CompletableFuture<Outcome> begin(NodeId coordinator, Write write) {
    return s.client(coordinator).write(List.of(write), 30 * SECONDS).thenApply(List::getFirst);
  }
}
