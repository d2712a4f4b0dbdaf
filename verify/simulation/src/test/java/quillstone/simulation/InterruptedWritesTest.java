package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.OverlappingWritesTest.gist;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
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
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.world.Fabric;

/** What a write is told if its coordinator is cut off once it is sent, and its view then ends. */
class InterruptedWritesTest {
  private final Script s = new Script();
  private Fabric.Rule cut;

  @ParameterizedTest(name = "deleting: {0}")
  @ValueSource(booleans = {false, true})
  void oneWithNoRivalSaysWhatItDidThoughTheReplicasHaveForgottenIt(boolean deleting) {
    if (deleting) {
      s.acknowledge(s.put());
    }
    var slow = sendAndForget(deleting ? s.delete() : s.put());

    assertThat(answerTo(slow)).isEqualTo(deleting ? "was live" : "was absent");
  }

  @Test
  void ifItHasNoTimeToFindOutItDoesNotClaimToHaveUpdated() {
    var slow = sendAndForget(s.put());
    s.fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)));

    assertThat(answerTo(slow)).isEqualTo("unknown");
  }

  /** The rival has read on B and C that there is no document, and comes last. */
  @Test
  void aRivalThatIsStillOnItsWayDoesNotSayCreatedToo() {
    var slow = interrupt(s.put(), A);
    restart(B, C);
    keepBusy();
    Write rival = s.put();
    Fabric.Rule notA = s.fabric.drop(sentBy(Y).and(to(A)));
    Fabric.Rule late = s.fabric.hold(carrying(rival));
    var second = begin(Y, rival);
    s.await(() -> late.count() > 0);
    notA.lift();

    String first = answerTo(slow);
    late.lift();

    assertThat(List.of(first, gist(s.world.await(second))))
        .containsExactlyInAnyOrder("was absent", "was live");
  }

  @Test
  void aVersionedPutThatAGetStoresAgainAfterTheFirstRoutingSaysCreated() {
    var slow = interrupt(s.put(9), A);
    s.route();
    readWithout(C);

    assertThat(answerTo(slow)).isEqualTo("was absent");
  }

  @Test
  void itSaysUpdatedIfALowerVersionHadOvertakenIt() {
    var slow = overtakenOnBAndC(s.put(9));
    s.route();
    readWithout(C);

    assertThat(answerTo(slow)).isEqualTo("was live");
  }

  @Test
  void itDoesNotSayCreatedIfThoseWhoKnewOfThatHaveRestarted() {
    var slow = overtakenOnBAndC(s.put(9));
    restart(B, C);
    s.fabric.heal();

    assertThat(gist(s.world.await(slow))).isNotEqualTo("was absent");
  }

  @Test
  void norOnTheWordOfANewMemberThatNeverKnewOfIt() {
    var slow = overtakenOnBAndC(s.put(9));
    var move = new ShardCommand.BeginMove(Script.SHARD, B, Script.D);
    s.world.await(s.cluster.node(Y).control().submit(move, SECONDS));
    s.await(() -> s.serves(Script.D));
    s.fabric.heal();
    s.fabric.isolate(C);

    assertThat(answerTo(slow)).isNotEqualTo("was absent");
  }

  @Test
  void aReaderWhoStoresAVersionedPutAgainIsNoRivalOfIt() {
    var slow = interrupt(s.put(9), A);
    restart(C);
    long view = s.group().view();
    Fabric.Rule noWriteBack =
        s.fabric.drop(
            to(B)
                .and(
                    sent ->
                        MessageKind.payload(sent) instanceof Request.Store store
                            && store.changes().getFirst().version().stamp().view() < view));
    readWithout(B);
    noWriteBack.lift();

    assertThat(answerTo(slow)).isEqualTo("was absent");
  }

  /**
   * Only its mark was missing. It is judged again while a later ballot's head is being looked up.
   */
  @ParameterizedTest(name = "with version {0}")
  @CsvSource({"0, 10", "3, 30"})
  void oneThatAMajorityHadConfirmedIsAcknowledgedAmidWritesOfAnotherRouting(
      long external, long afterMillis) {
    Fabric.Rule notC = s.fabric.drop(sentBy(X).and(to(C)));
    Fabric.Rule noMark = s.fabric.drop(any(ShardCommand.AddMarks.class));
    var slow = begin(X, s.put(external));
    s.await(() -> noMark.count() > 0);
    cut = s.fabric.isolate(X);
    notC.lift();
    noMark.lift();
    s.route();
    s.world.await(begin(Y, s.delete()));
    s.world.await(begin(Y, s.put(7).withRouting("b")));
    Fabric.Rule held = s.fabric.hold(sentBy(X).and(to(A, B, C)));
    cut.lift();
    s.world.runFor(SECONDS);
    s.cluster.setStoreLatency(_ -> 50 * MILLIS);

    s.world.after(
        20 * MILLIS,
        () -> {
          var _ = begin(Y, s.put().withRouting("b"));
        });
    s.world.after(afterMillis * MILLIS, held::lift);

    assertThat(gist(s.world.await(slow))).isEqualTo("was absent");
  }

  private CompletableFuture<Outcome> overtakenOnBAndC(Write write) {
    var slow = interrupt(write, A);
    Fabric.Rule notA = s.fabric.drop(sentBy(Y).and(to(A)));
    assertThat(gist(s.world.await(begin(Y, s.put(1))))).isEqualTo("was absent");
    notA.lift();
    return slow;
  }

  private void readWithout(NodeId node) {
    Fabric.Rule away = s.fabric.drop(sentBy(node).and(to(Y)));
    assertThat(s.get().version().stamp().view())
        .as("it is stored again")
        .isEqualTo(s.group().view());
    away.lift();
  }

  private CompletableFuture<Outcome> sendAndForget(Write write) {
    s.world.runFor(6 * SECONDS);
    keepBusy();
    var slow = interrupt(write, A, B, C);
    forget();
    return slow;
  }

  /** A view begins, and grows too old for the claims of earlier ones to be trusted. */
  private void forget() {
    restart(C);
    keepBusy();
  }

  private void restart(NodeId... nodes) {
    for (NodeId node : nodes) {
      s.restart(node);
      s.await(() -> s.serves(node));
    }
  }

  private void keepBusy() {
    for (int i = 0; i < 2; i++) {
      s.world.await(begin(Y, new Write(Action.PUT, "other", 0, s.put().body())));
      s.world.runFor(6 * SECONDS);
    }
    s.world.await(begin(Y, new Write(Action.PUT, "other", 0, s.put().body())));
  }

  /** The write reaches those replicas, and X hears nothing more. */
  private CompletableFuture<Outcome> interrupt(Write write, NodeId... reached) {
    Fabric.Rule held = s.fabric.hold(any(Request.Store.class).and(sentBy(X)).and(to(reached)));
    Fabric.Rule lost =
        s.fabric.drop(any(Request.Store.class).and(sentBy(X)).and(to(reached).negate()));
    if (reached.length == 1) {
      s.fabric.drop(any(Request.Fetch.class).and(to(reached)));
    }
    var slow = begin(X, write);
    s.await(() -> held.count() >= reached.length);
    Fabric.Rule deaf = s.fabric.drop(to(X));
    held.lift();
    s.world.runFor(MILLIS);
    cut = s.fabric.isolate(X);
    deaf.lift();
    lost.lift();
    return slow;
  }

  private String answerTo(CompletableFuture<Outcome> slow) {
    cut.lift();
    s.world.runUntil(slow::isDone, 60 * SECONDS);
    return gist(slow.join());
  }

  private CompletableFuture<Outcome> begin(NodeId coordinator, Write write) {
    return s.client(coordinator).write(List.of(write), 30 * SECONDS).thenApply(List::getFirst);
  }
}
