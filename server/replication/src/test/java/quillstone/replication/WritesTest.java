package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.TIMEOUT_NANOS;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.testkit.world.FixedBeat;

/** What a client is told, and what then holds. */
class WritesTest {
  private static String describe(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written written -> written.wasLive() ? "over a document" : "over nothing";
      case Outcome.Refused refused -> refused.reason().name();
      case Outcome.Unknown _ -> "unknown";
      case Outcome.Found _ -> "found";
    };
  }

  @Test
  void writesOfOneIdInABulkApplyInOrder() {
    var trio = new Trio();

    List<Outcome> outcomes =
        trio.write(
            List.of(
                put("d", "one"),
                put("d", "two"),
                delete("d"),
                put("d", "three"),
                put("d", "five", 5),
                put("d", "four", 4),
                put("d", "plain"),
                put("d", "five again", 5)));

    assertThat(outcomes)
        .map(WritesTest::describe)
        .containsExactly(
            "over nothing",
            "over a document",
            "over a document",
            "over nothing",
            "over a document",
            "VERSION_CONFLICT",
            "over a document",
            "VERSION_CONFLICT");
    assertThat(trio.get("d").body()).asString(UTF_8).isEqualTo("plain");
    assertThat(trio.get("d").version().external()).isEqualTo(5);
  }

  @Test
  void aBulkMayRepeatOneIdThousandsOfTimes() {
    var trio = new Trio();

    trio.mustWrite(IntStream.range(0, 5_000).mapToObj(i -> put("d", "v" + i)).toList());

    assertThat(trio.get("d").body()).asString(UTF_8).isEqualTo("v4999");
  }

  @Test
  void nothingRevivesATakenDownId() {
    var trio = new Trio();

    List<Outcome> outcomes =
        trio.write(
            List.of(
                takedown("d"),
                put("d", "x"),
                put("d", "x", Long.MAX_VALUE),
                takedown("d"),
                delete("d")));

    assertThat(outcomes)
        .map(WritesTest::describe)
        .containsExactly("over nothing", "TAKEN_DOWN", "TAKEN_DOWN", "over nothing", "TAKEN_DOWN");
    assertThat(trio.get("d").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void anEmptyCallAndAnAbsentIdAreAnswered() {
    var trio = new Trio();

    assertThat(trio.write(List.of())).isEmpty();
    assertThat(trio.get("never").version()).isEqualTo(Version.NONE);
  }

  @Test
  void aLaterWriteWinsThoughItsCoordinatorsClockIsFarBehind() {
    var trio = new Trio();
    Documents idle = trio.coordinator("y");
    IntStream.range(0, 20).forEach(i -> trio.mustWrite(put("d", "early")));

    trio.world.await(idle.write(List.of(put("d", "late")), TIMEOUT_NANOS));

    assertThat(trio.get("d").body()).asString(UTF_8).isEqualTo("late");
  }

  @Test
  void withoutAMajorityAWriteIsRefusedInTimeAndNeverHappens() {
    var trio = new Trio();
    trio.machine(B).pause();
    trio.machine(C).pause();
    long began = trio.world.nanos();

    assertThat(describe(trio.write(put("d", "x")))).isEqualTo("NO_MAJORITY");

    assertThat(trio.world.nanos() - began).isLessThan(TIMEOUT_NANOS);
    trio.machine(B).resume();
    trio.machine(C).resume();
    trio.world.runFor(10 * SECONDS);
    assertThat(trio.documentsOn(A) + trio.documentsOn(B) + trio.documentsOn(C)).isZero();
  }

  @Test
  void withTheControllersDownOnlyAWriteThatReachesAllThreeIsAcknowledged() {
    var trio = new Trio();
    trio.controllers.setDown(true);
    trio.mustWrite(put("d", "everywhere"));

    trio.world.fabric().starve(C, Traffic.CHANGES);

    assertThat(describe(trio.write(put("d", "on two")))).isEqualTo("unknown");
  }

  @Test
  void aLateReplicaIsWaitedForUnlessAMarkHasProvedQuicker() {
    var trio = new Trio();
    long lateNanos = 2 * ReplicationSettings.DEFAULT.graceNanos();

    writeWithAStallOfC(trio, lateNanos);
    assertThat(trio.measured("quillstone.marks")).isZero();

    writeWithAStallOfC(trio, 10 * lateNanos);
    assertThat(trio.measured("quillstone.marks")).isEqualTo(1);

    writeWithAStallOfC(trio, lateNanos);
    assertThat(trio.measured("quillstone.marks")).isEqualTo(2);
  }

  private static void writeWithAStallOfC(Trio trio, long nanos) {
    trio.drive(C).setStalled(true);
    trio.world.after(nanos, () -> trio.drive(C).setStalled(false));
    trio.mustWrite(put("d", "text"));
    trio.world.runFor(20 * nanos);
  }

  @Test
  void aSilentReplicaSoonCostsNoGrace() {
    var trio = new Trio();
    trio.drive(C).setStalled(true);
    IntStream.range(0, 5).forEach(i -> trio.mustWrite(put("d" + i, "x")));
    long began = trio.world.nanos();

    trio.mustWrite(put("d", "x"));

    assertThat(trio.world.nanos() - began).isLessThan(ReplicationSettings.DEFAULT.graceNanos());
  }

  @Test
  void steadyWritesAreBatchedAndCauseNoMarkAndNoFetch() {
    var trio = new Trio();
    var stores = new ArrayList<Object>();
    trio.world
        .fabric()
        .watch(
            sent -> {
              if (sent.protocol().traffic() == Traffic.CHANGES && sent.to().equals(A)) {
                stores.add(sent);
              }
            });

    Trio.Front onBeat = trio.coordinator("y", new FixedBeat(4 * MILLIS));
    for (Write write : puts("d", 3_000)) {
      var _ = onBeat.write(List.of(write), TIMEOUT_NANOS);
      trio.world.runFor(MILLIS / 6);
    }
    trio.world.runFor(SECONDS);

    assertThat(trio.documentsOn(C)).isEqualTo(3_000);
    assertThat(stores).hasSizeLessThan(300);
    assertThat(trio.controllers.count(ShardCommand.AddMarks.class)).isZero();
    assertThat(trio.measured("quillstone.replica.fetched.changes")).isZero();
  }

  @Test
  void onlyATakedownPassesAWriteOfItsIdThatWasRefusedForTheMoment() {
    var trio = new Trio();
    trio.mustWrite(put("d", "first", 1), put("e", "first", 1), put("f", "first", 1));
    List.of(A, B, C).forEach(node -> trio.drive(node).fillUp(1 << 20));
    trio.world.runFor(3 * SECONDS);

    List<Outcome> outcomes =
        trio.write(
            List.of(
                put("d", "second", 2),
                delete("d"),
                new Write(Action.DELETE, "d", 3, new byte[0]),
                put("e", "second"),
                takedown("e"),
                delete("e"),
                delete("f")));

    assertThat(outcomes)
        .map(WritesTest::describe)
        .containsExactly(
            "DISK_FULL",
            "DISK_FULL",
            "DISK_FULL",
            "DISK_FULL",
            "over a document",
            "DISK_FULL",
            "over a document");
    assertThat(trio.get("d").version().external()).isOne();
    assertThat(trio.get("d").action()).isEqualTo(Action.PUT);
    assertThat(trio.get("e").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void nearlyFullDisksTakeADeleteThatAPutOfItsIdFollows() {
    var trio = new Trio();
    trio.mustWrite(put("d", "first"));
    List.of(A, B, C).forEach(node -> trio.drive(node).fillUp(1 << 20));
    trio.world.runFor(3 * SECONDS);

    assertThat(trio.write(List.of(delete("d"), put("d", "second"))))
        .map(WritesTest::describe)
        .containsExactly("over a document", "DISK_FULL");
  }

  /** A client may send only those with 429 again, or only those with 503. */
  @Test
  void everyLaterWriteOfAnIdIsRefusedForTheSameReason() {
    var trio = new Trio();
    trio.machine(B).pause();
    trio.machine(C).pause();

    assertThat(trio.write(IntStream.rangeClosed(1, 20_000).mapToObj(i -> put("d", "", i)).toList()))
        .map(WritesTest::describe)
        .containsOnly("NO_MAJORITY");
  }

  @Test
  void nearlyFullDisksRefusePutsButTakeDeletesAndTakedowns() {
    var trio = new Trio();
    List.of(A, B, C).forEach(node -> trio.drive(node).fillUp(1 << 20));
    trio.world.runFor(3 * SECONDS);

    assertThat(trio.write(List.of(put("d", "x"), delete("e"), takedown("f"))))
        .map(WritesTest::describe)
        .containsExactly("DISK_FULL", "over nothing", "over nothing");

    List.of(A, B, C).forEach(node -> trio.drive(node).makeRoom());
    trio.world.runFor(3 * SECONDS);
    trio.mustWrite(put("d", "x"));
  }

  @Test
  void oneReadOfManyLargeDocumentsCannotFillTheCoordinator() {
    var trio = new Trio(Trio.SMALL);
    trio.mustWrite(put("d", "x".repeat(50_000)));

    List<Outcome> outcomes =
        trio.world.await(trio.documents.get(Collections.nCopies(100, "d"), TIMEOUT_NANOS));

    assertThat(outcomes).map(WritesTest::describe).containsOnly("found", "OVERLOADED");
    assertThat(outcomes).filteredOn(Outcome.Found.class::isInstance).hasSize(20);
    assertThat(trio.get("d").body()).hasSize(50_000);
  }

  @Test
  void stalledDisksMakeWritesBeRefusedRatherThanQueued() {
    var trio = new Trio(Trio.SMALL);
    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(true));
    var calls = new ArrayList<CompletableFuture<List<Outcome>>>();

    for (int i = 0; i < 100; i++) {
      calls.add(trio.documents.write(puts(i + "-", 50), TIMEOUT_NANOS));
      trio.world.runFor(10 * MILLIS);
    }

    List<String> outcomes =
        calls.stream()
            .flatMap(c -> trio.world.await(c).stream())
            .map(WritesTest::describe)
            .toList();
    assertThat(outcomes).containsOnly("unknown", "OVERLOADED");
    long unknown = outcomes.stream().filter("unknown"::equals).count();
    assertThat(unknown).isLessThan(500);
    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(false));
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.documentsOn(A)).isLessThanOrEqualTo(unknown);
    trio.mustWrite(put("d", "x"));
  }

  @Test
  void aLongRunOfWritesToOneIdThatOutlastsItsTimeIsNotToldThatAMajorityIsMissing() {
    var trio = new Trio();
    List<Write> run = IntStream.rangeClosed(1, 5_000).mapToObj(i -> put("d", "x", i)).toList();

    for (int i = 0; i < 20; i++) {
      long timeoutNanos = 200 * MILLIS + i * MILLIS / 7;
      assertThat(trio.world.await(trio.documents.write(run, timeoutNanos)))
          .filteredOn(Outcome.Refused.class::isInstance)
          .map(outcome -> ((Outcome.Refused) outcome).reason())
          .contains(Outcome.Reason.OVERLOADED)
          .doesNotContain(Outcome.Reason.NO_MAJORITY);
    }
  }

  @Test
  void aLongRunOfWritesToOneIdIsAllStoredForAPatientClient() {
    var trio = new Trio();
    List<Write> run = IntStream.rangeClosed(1, 3_000).mapToObj(i -> put("d", "x", i)).toList();

    assertThat(
            trio.world.await(
                trio.documents.write(run, WriteTerms.within(200 * MILLIS).patiently())))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }
}
