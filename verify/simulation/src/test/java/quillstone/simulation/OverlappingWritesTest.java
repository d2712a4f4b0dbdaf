package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Request;
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** What two writes of one id say of the document that each replaced, and what that costs. */
class OverlappingWritesTest {
  private Script s = new Script();

  @Test
  void onlyOneOfTwoPutsCreatesTheDocument() {
    Write slow = s.put();

    assertThat(overtake(slow, s.put())).containsExactly("was live", "was absent");
    assertThat(s.get().body()).isEqualTo(slow.body());
  }

  @Test
  void onlyOneOfTwoDeletesFindsIt() {
    s.acknowledge(s.put());

    assertThat(overtake(s.delete(), s.delete())).containsExactly("was absent", "was live");
  }

  @Test
  void aDeleteThatAPutOvertakesComesAfterIt() {
    s.acknowledge(s.put());

    assertThat(overtake(s.delete(), s.put())).containsExactly("was live", "was live");
    assertThat(s.get().head().live()).isFalse();
  }

  @Test
  void aPutThatADeleteOvertakesComesAfterIt() {
    assertThat(overtake(s.put(), s.delete())).containsExactly("was absent", "was absent");
    assertThat(s.get().head().live()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 3})
  void soItIsWithExternalVersions(long slow) {
    assertThat(overtake(s.put(slow), s.put(2))).containsExactly("was live", "was absent");
  }

  @Test
  void aCreationThatAPutOvertakesDoesNotSayThatItCreated() {
    assertThat(overtake(s.put().onCondition(new Condition.Absent()), s.put()))
        .containsExactly("unknown", "was absent");
  }

  @Test
  void bothAreAnsweredWithAReplicaPaused() {
    s.fabric.hold(to(C));

    assertThat(overtake(s.put(), s.put())).containsExactly("was live", "was absent");
  }

  @Test
  void aNewMemberDoesNotLetBothCreateIt() {
    s.fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)).and(to(C)));
    Runnable move =
        () -> {
          s.beginMove(A, D);
          s.await(() -> s.serves(D));
          s.fabric.drop(any(Request.ReadVersions.class).and(sentBy(Y)).and(to(Script.B)));
        };

    assertThat(overtake(s.put(), move, s.put())).containsExactly("was live", "was absent");
  }

  @ParameterizedTest(name = "during an upgrade: {0}")
  @ValueSource(booleans = {false, true})
  void aPutThatAnotherRoutingOvertakesIsNotAcknowledged(boolean upgrading) {
    s = Script.withRoutings(upgrading);
    Write quick = s.put().withRouting("b");

    assertThat(overtake(s.put().withRouting("a"), quick)).containsExactly("unknown", "was absent");
    assertThat(s.get().body()).isEqualTo(quick.body());
  }

  @Test
  @KnownBug("overtaken-writes-get-500-or-no-credit-while-a-replica-is-away")
  void andIsToldThatItWasRefused() {
    s = Script.withRoutings(/* upgrading= */ false);

    assertThat(overtake(s.put().withRouting("a"), s.put().withRouting("b")))
        .containsExactly("VERSION_CONFLICT", "was absent");
  }

  @Test
  void duringAnUpgradeNobodyOvertakesOneThatWouldReplaceItByItsNumber() {
    s = Script.withRoutings(/* upgrading= */ true);
    Write slow = s.put(5).withRouting("a");

    assertThat(overtake(slow, s.put().withRouting("b")))
        .containsExactly("was absent", "OVERLOADED");
    assertThat(s.get().body()).isEqualTo(slow.body());
  }

  @ParameterizedTest(name = "routed: {0}, during an upgrade: {1}")
  @CsvSource({"false, false", "true, false", "true, true"})
  void ofWritesThatBeginTogetherOneChangesWhatExists(boolean routed, boolean upgrading) {
    s = routed ? Script.withRoutings(upgrading) : s;
    for (int round = 0; round < 50; round++) {
      assertThat(together(s.put(), s.put(), s.put(), s.put()))
          .containsExactlyInAnyOrder("was absent", "was live", "was live", "was live");
      assertThat(together(s.delete(), s.delete(), s.delete()))
          .containsExactlyInAnyOrder("was live", "was absent", "was absent");
      if (routed) {
        assertThat(together(s.put().withRouting("a"), s.put().withRouting("b")))
            .containsExactlyInAnyOrder("was absent", "VERSION_CONFLICT");
        s.acknowledge(s.delete());
      }
    }
  }

  @ParameterizedTest(name = "during an upgrade: {0}")
  @ValueSource(booleans = {false, true})
  void aStrandedPutWithAVersionLeavesAnotherRoutingsDocument(boolean upgrading) {
    s = Script.withRoutings(upgrading);
    s.fabric.drop(any(Request.ReadVersions.class).and(sentBy(X)).and(to(C)));
    s.strandOn(Script.B, s.put(2).withRouting("a"));
    s.fabric.isolate(Script.B);
    s.restart(A);
    s.await(() -> s.serves(A));
    Write other = s.put().withRouting("b");

    boolean created = gist(s.world.await(s.begin(Y, other))).equals("was absent");
    s.healAndRecover();

    assertThat(Arrays.equals(s.get().body(), other.body())).isEqualTo(created);
  }

  @ParameterizedTest(name = "during an upgrade: {0}")
  @ValueSource(booleans = {false, true})
  void aRoutedPutNeedsOnlyTwoReplicasOnceARestartedOneHasHeardFromBoth(boolean upgrading) {
    s = Script.withRoutings(upgrading);
    s.restart(A);
    s.healAndRecover();
    s.crash(Script.B);

    s.acknowledge(s.put().withRouting("a"));
  }

  @Test
  void aPutThatADeleteOvertakesIsAnsweredWithAReplicaPaused() {
    s.fabric.hold(to(C));

    assertThat(overtake(s.put(), s.delete())).containsExactly("was absent", "was absent");
  }

  @Test
  void aDeadCoordinatorHoldsUpACreationOnlyBriefly() {
    strandAClaim();

    assertThat(nanosOf(s.put())).isLessThan(150 * MILLIS);
  }

  @Test
  void andNeverATakedown() {
    strandAClaim();

    assertThat(nanosOf(s.takedown())).isLessThan(20 * MILLIS);
  }

  @Test
  void norAPutOverADocumentOrItsDelete() {
    s.acknowledge(s.put());
    strandAClaim();

    assertThat(nanosOf(s.put())).isLessThan(20 * MILLIS);
    assertThat(nanosOf(s.delete())).isLessThan(20 * MILLIS);
  }

  @Test
  void aCreationAndADeleteTakeTwoRoundsAsAnyWriteDoes() {
    s.acknowledge(s.delete()); // X has now heard of the latest view.
    var sent = new ArrayList<Class<?>>();
    s.fabric.drop(
        envelope -> {
          if (sentBy(X).and(to(A)).test(envelope)) {
            sent.add(MessageKind.of(envelope));
          }
          return false;
        });

    for (Write write : List.of(s.put(), s.put(), s.delete())) {
      sent.clear();
      s.acknowledge(write);
      assertThat(sent)
          .filteredOn(
              kind -> Request.class.isAssignableFrom(kind) && kind != Request.Acknowledged.class)
          .containsExactly(Request.ReadVersions.class, Request.Store.class);
    }
  }

  private void strandAClaim() {
    Fabric.Rule loss = s.fabric.drop(any(Request.Store.class).and(sentBy(X)));
    var _ = s.begin(X, s.put());
    s.await(() -> loss.count() > 0);
    s.crash(X);
  }

  private long nanosOf(Write write) {
    long began = s.world.nanos();
    assertThat(s.world.await(s.begin(Y, write))).isInstanceOf(Outcome.Written.class);
    return s.world.nanos() - began;
  }

  private List<String> together(Write... writes) {
    var answers = new ArrayList<CompletableFuture<Outcome>>();
    for (Write write : writes) {
      answers.add(s.begin(answers.size() % 2 == 0 ? X : Y, write));
    }
    return answers.stream().map(s.world::await).map(OverlappingWritesTest::gist).toList();
  }

  private List<String> overtake(Write first, Write second) {
    return overtake(first, () -> {}, second);
  }

  /** The second runs between the two rounds of the first. */
  private List<String> overtake(Write first, Runnable between, Write second) {
    Fabric.Rule delay = s.fabric.hold(any(Request.Store.class).and(sentBy(X)));
    var slow = s.client(X).write(List.of(first), 10 * SECONDS).thenApply(List::getFirst);
    s.await(() -> delay.count() > 0);
    between.run();
    Outcome quick = s.world.await(s.begin(Y, second));
    delay.lift();
    return Stream.of(s.world.await(slow), quick).map(OverlappingWritesTest::gist).toList();
  }

  static String gist(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written written -> written.wasLive() ? "was live" : "was absent";
      case Outcome.Refused refused -> refused.reason().name();
      case Outcome.Unknown _, Outcome.Found _ -> "unknown";
    };
  }
}
