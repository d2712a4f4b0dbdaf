package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.TIMEOUT_NANOS;
import static quillstone.replication.Trio.delete;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.MemoryStore;

/** A load waits at its coordinator, and nothing else waits for it. All times are simulated. */
class BulkLoadTest {
  private static final WriteTerms PATIENTLY = WriteTerms.within(TIMEOUT_NANOS).patiently();
  private static final int DOCUMENT_BYTES = 10_000;
  private static final long WINDOW_BYTES = ReplicationSettings.DEFAULT.windowBytes();

  private final Trio trio = new Trio();

  @Test
  void removalsAreAcknowledgedWhileNoIndexTakesAnyPut() {
    trio.mustWrite(put("sealed", "text"), put("withdrawn", "text"));
    holdPuts(true, A, B, C);
    var load = load("d", 2_000);
    trio.world.runFor(SECONDS);

    long began = trio.world.nanos();
    trio.mustWrite(takedown("sealed"));
    trio.mustWrite(delete("withdrawn"));

    assertThat(trio.world.nanos() - began).isLessThan(50 * MILLIS);
    assertThat(load).isNotDone();
    for (NodeId node : List.of(A, B, C)) {
      assertThat(trio.heldBy(node, "sealed").action()).isEqualTo(Action.TAKEDOWN);
      assertThat(trio.fresh(node)).isEqualTo(ALL);
    }
  }

  @Test
  void aLoadCrawlsBesideSlowSearchesAndFailsNoItem() {
    search(/* slow= */ true, SECONDS);
    var load = trio.documents.write(documents("d", (4 << 20) / DOCUMENT_BYTES), PATIENTLY);

    search(/* slow= */ true, 8 * SECONDS);
    assertThat(load).isNotDone();

    search(/* slow= */ true, 5 * SECONDS);
    assertThat(load.resultNow()).hasOnlyElementsOfType(Outcome.Written.class);
  }

  @Test
  void aLoadSpeedsUpBesideQuickSearches() {
    search(/* slow= */ true, SECONDS);
    var load = trio.documents.write(documents("d", (4 << 20) / DOCUMENT_BYTES), PATIENTLY);
    search(/* slow= */ false, 6 * SECONDS);
    assertThat(load).isDone();
  }

  @Test
  void aLoadGoesAtFullSpeedOnceSearchesEnd() {
    search(/* slow= */ true, SECONDS);
    var load = trio.documents.write(documents("d", (4 << 20) / DOCUMENT_BYTES), PATIENTLY);
    trio.world.runFor(3 * SECONDS);
    assertThat(load).isDone();
  }

  @Test
  void oneLargeDocumentDoesNotWaitForTheLoadsPace() {
    search(/* slow= */ true, SECONDS);
    var large = List.of(put("a", "x".repeat(500_000)), put("b", "x".repeat(500_000)));
    var load = trio.documents.write(large, PATIENTLY);
    var put = trio.documents.write(List.of(put("c", "x".repeat(100_000))), TIMEOUT_NANOS);

    search(/* slow= */ true, 200 * MILLIS);

    assertThat(put.resultNow()).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(load).isNotDone();
  }

  @Test
  void onlyALoadIsIndexedAtALoadsPriority() {
    MemoryStore store = trio.machine(A).boot().store();
    trio.mustWrite(put("short", "text"));
    trio.mustWrite(put("long", "x".repeat(100_000)));
    trio.mustWrite(documents("few", 2));
    assertThat(store.changesInBulk()).isZero();

    var _ = trio.world.await(load("d", 50));

    assertThat(store.changesInBulk()).isEqualTo(50);
  }

  @Test
  void aLoadThatItsCallerAbandonsBeginsNoMoreWrites() {
    holdPuts(true, A, B, C);
    var writes = documents("d", 500);
    var client = new FakeRequester();
    var _ = trio.documents.write(writes, PATIENTLY.onBehalfOf(client));
    trio.world.runFor(50 * MILLIS);

    client.hangUp();
    holdPuts(false, A, B, C);
    trio.world.runFor(10 * SECONDS);

    assertThat(trio.heldBy(A, writes.getFirst().id()).action()).isEqualTo(Action.PUT);
    assertThat(trio.heldBy(A, writes.getLast().id()).action()).isNotEqualTo(Action.PUT);
  }

  @Test
  void theRemovalsOfABulkDoNotWaitForItsOtherIdsPuts() {
    holdPuts(true, A, B, C);
    var writes = new ArrayList<>(documents("d", 500));
    writes.add(takedown("sealed"));
    var _ = trio.documents.write(writes, PATIENTLY);
    trio.world.runFor(50 * MILLIS);
    assertThat(trio.heldBy(A, "sealed").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void removalsGetPastACoordinatorAndReplicasThatAreFullOfPuts() {
    var small = new Trio(Trio.SMALL);
    List.of(A, B, C).forEach(node -> small.machine(node).boot().store().holdPuts(true));
    var _ = small.documents.write(documents("d", 200), PATIENTLY);
    small.world.runFor(SECONDS);

    assertThat(reason(small.write(put("late", "text")))).isEqualTo(Reason.OVERLOADED);
    small.mustWrite(takedown("sealed"));
    assertThat(small.get("sealed").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aRemovalIsLoggedAheadOfThePutsThatWaitForTheDisk() {
    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(true));
    for (int i = 0; i < 8; i++) {
      var _ = trio.coordinator("y" + i).write(documents(i + "-", 100), PATIENTLY);
      trio.world.runFor(20 * MILLIS);
    }
    var _ = trio.documents.write(List.of(takedown("sealed")), TIMEOUT_NANOS);
    trio.world.runFor(20 * MILLIS);
    var applied = new ArrayList<Action>();
    trio.machine(A).boot().store().watch(change -> applied.add(change.action()));

    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(false));
    trio.world.runFor(SECONDS);

    assertThat(applied).hasSizeGreaterThan(800);
    assertThat(applied.indexOf(Action.TAKEDOWN)).as("within two frames").isBetween(0, 250);
  }

  @Test
  void removalsNeverShareAMessageOrAConnectionWithPuts() {
    var urgent = new ArrayList<Action>();
    var other = new ArrayList<Action>();
    trio.world
        .fabric()
        .watch(
            sent -> {
              if (sent.message() instanceof Protocols.Call(_, _, Request.Store store)) {
                store
                    .changes()
                    .forEach(c -> (sent.protocol().urgent() ? urgent : other).add(c.action()));
              }
            });
    trio.mustWrite(put("a", "text"), delete("b"), takedown("c"));
    assertThat(urgent).containsOnly(Action.DELETE, Action.TAKEDOWN);
    assertThat(other).containsOnly(Action.PUT);
  }

  @Test
  void aPeerGivesNoProofThatLacksARemovalWhichOvertookItsPuts() {
    trio.mustWrite(put("sealed", "text"));
    holdPuts(true, A, B);
    trio.world.fabric().starve(C, Traffic.CHANGES);
    var _ = load("d", 10);
    trio.world.runFor(100 * MILLIS);
    trio.mustWrite(takedown("sealed"));

    assertThat(trio.heldBy(C, "sealed").action()).isEqualTo(Action.PUT);
    assertThat(trio.fresh(C)).as("by marks").isNotEqualTo(ALL);
    trio.controllers.setDown(true);
    assertThat(trio.fresh(C)).as("by a peer").isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void onlyAWindowOfALoadLeavesItsCoordinatorAndNothingIsSentTwice() {
    holdPuts(true, A, B, C);
    var _ = load("d", 2_000);
    var _ = load("e", 2_000);
    trio.world.runFor(10 * SECONDS);

    double eachReplicaBytes = trio.measured("quillstone.replica.intake.bytes") / 3;
    assertThat(eachReplicaBytes).isBetween(WINDOW_BYTES / 2.0, 1.0 * WINDOW_BYTES + DOCUMENT_BYTES);
    var sentLater = new ArrayList<Object>();
    trio.world
        .fabric()
        .watch(
            sent -> {
              if (sent.protocol().traffic() == Traffic.CHANGES) {
                sentLater.add(sent);
              }
            });
    trio.world.runFor(10 * SECONDS);
    assertThat(sentLater).isEmpty();
  }

  @Test
  void loadsOutlastAnIndexThatIsBusyForManyTimesTheirTimeout() {
    holdPuts(true, A, B, C);
    var loads = List.of(load("d", 1_000), load("e", 1_000), load("f", 2));
    trio.world.runFor(10 * TIMEOUT_NANOS);
    holdPuts(false, A, B, C);

    for (var load : loads) {
      assertThat(trio.world.await(load)).hasOnlyElementsOfType(Outcome.Written.class);
    }
  }

  @Test
  void aLoadGoesOnWithoutAReplicaWhoseIndexIsLongHeldUpAndMarksOnlyThat() {
    holdPuts(true, C);
    var load = load("d", 1_000);
    trio.world.runFor(10 * SECONDS);

    assertThat(load.resultNow()).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(List.of(A, B, C)).map(trio::fresh).containsExactly(ALL, ALL, ShardSet.EMPTY);
    assertThat(trio.groups().getFirst().seats())
        .allMatch(seat -> (seat.mark() != null) == seat.node().equals(C));

    holdPuts(false, C);
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.documentsOn(C)).isEqualTo(1_000);
    assertThat(trio.fresh(C)).isEqualTo(ALL);
  }

  @Test
  void aLoadLeavesNoSecondReplicaBehindWhileOneIsStillCatchingUp() {
    trio.world.fabric().drop(Trio.any(Request.Fetch.class));
    holdPuts(true, C);
    var _ = trio.world.await(load("d", 1_000));
    holdPuts(false, C);
    trio.world.runFor(20 * SECONDS);

    holdPuts(true, B);
    var load = load("e", 1_000);
    trio.world.runFor(10 * SECONDS);

    assertThat(load).isNotDone();
    assertThat(List.of(A, B, C)).map(trio::fresh).containsExactly(ALL, ALL, ShardSet.EMPTY);
  }

  @Test
  void besideSearchesALoadGoesAtThePaceOfTheSlowestLiveReplicaAndMarksNone() {
    search(/* slow= */ false, SECONDS);
    holdPuts(true, C);
    var load = load("d", 1_000);
    search(/* slow= */ false, 10 * SECONDS);
    holdPuts(false, C);

    assertThat(trio.world.await(load)).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(trio.controllers.count(ShardCommand.AddMarks.class)).isZero();
  }

  @Test
  void aLoadGoesOnWithoutAReplicaWhoseDiskHasStalled() {
    trio.drive(C).setStalled(true);
    long began = trio.world.nanos();
    assertThat(trio.world.await(load("d", 1_000))).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(trio.world.nanos() - began).isLessThan(TIMEOUT_NANOS);
  }

  /** A takedown in the put's place is acknowledged, since it overtakes the load. */
  @Test
  @KnownBug("puts-wait-behind-a-load-at-a-starved-replica-without-controllers")
  void withoutControllersASmallPutPassesALoadAtASlowReplica() {
    trio.controllers.setDown(true);
    trio.drive(C).setLatency(Delay.fixed(200 * MILLIS));
    for (int i = 0; i < 8; i++) {
      var _ = trio.coordinator("y" + i).write(documents(i + "-", 1_000), PATIENTLY);
    }
    trio.world.runFor(SECONDS);

    assertThat(trio.write(put("small", "text"))).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void aLoadWithoutAMajorityIsRefusedInTime() {
    trio.machine(B).pause();
    trio.machine(C).pause();
    long began = trio.world.nanos();
    assertThat(trio.world.await(load("d", 1_000)))
        .map(BulkLoadTest::reason)
        .containsOnly(Reason.NO_MAJORITY);
    assertThat(trio.world.nanos() - began).isLessThan(TIMEOUT_NANOS);
  }

  @Test
  void whenDisksStallAllOfALoadButItsWindowIsRefusedAndNeverWritten() {
    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(true));
    long began = trio.world.nanos();
    List<Outcome> outcomes = trio.world.await(load("d", 1_000));

    assertThat(trio.world.nanos() - began).isLessThan(TIMEOUT_NANOS + 500 * MILLIS);
    long unknown = outcomes.stream().filter(Outcome.Unknown.class::isInstance).count();
    assertThat(unknown).isBetween(1L, WINDOW_BYTES / DOCUMENT_BYTES + 1);
    List.of(A, B, C).forEach(node -> trio.drive(node).setStalled(false));
    trio.world.runFor(5 * SECONDS);
    assertThat(trio.documentsOn(A)).isLessThanOrEqualTo(unknown);
  }

  @Test
  void aShortLoadDoesNotWaitForTheEndOfALongOne() {
    var longer = load("d", 5_000);
    var _ = trio.world.await(load("e", 50));
    assertThat(longer).isNotDone();
  }

  private CompletableFuture<List<Outcome>> load(String prefix, int count) {
    return trio.documents.write(documents(prefix, count), PATIENTLY);
  }

  private static List<Write> documents(String prefix, int count) {
    String text = "x".repeat(DOCUMENT_BYTES);
    return IntStream.range(0, count).mapToObj(i -> put(prefix + i, text)).toList();
  }

  /** Has 100 searches a second end at the coordinator for so long. */
  private void search(boolean slow, long nanos) {
    for (long spent = 0; spent < nanos; spent += 10 * MILLIS) {
      trio.documents.noteSearch(slow);
      trio.world.runFor(10 * MILLIS);
    }
  }

  private void holdPuts(boolean held, NodeId... nodes) {
    List.of(nodes).forEach(node -> trio.machine(node).boot().store().holdPuts(held));
  }

  private static Reason reason(Outcome outcome) {
    return ((Outcome.Refused) outcome).reason();
  }
}
