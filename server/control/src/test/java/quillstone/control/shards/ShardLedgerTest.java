package quillstone.control.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Seat.Status;
import quillstone.control.shards.ShardCommand.AddMarks;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.Boot;
import quillstone.control.shards.ShardCommand.ClearMark;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.control.shards.ShardCommand.Recovered;
import quillstone.control.shards.ShardCommand.Report;
import quillstone.control.shards.ShardCommand.TakeSeat;
import quillstone.control.shards.ShardCommand.Trust;
import quillstone.control.shards.ShardOutcome.Changed;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.wire.Codec;

class ShardLedgerTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final NodeId D = new NodeId("d");
  private static final NodeId E = new NodeId("e");
  private static final ShardSet ALL = ShardSet.range(0, 4);
  private static final Changed NOTHING = new Changed(ShardSet.EMPTY);
  private static final Codec<ShardCommand> COMMANDS = Codec.of(ShardCommand.class);
  private static final Codec<ShardLedger> LEDGERS = Codec.of(ShardLedger.class);

  private ShardLedger ledger = ShardLedger.initial(List.of(new Copyset(List.of(A, B, C), ALL)));

  @BeforeEach
  void startAll() {
    List.of(A, B, C, D, E).forEach(node -> boot(node, LogPosition.START, ShardSet.EMPTY));
    List.of(A, B, C).forEach(node -> apply(new Recovered(node, view(0), ALL, at(node, 1))));
  }

  @Test
  void aDiskBehindItsLastReportIsKnownToBeOldUntilItHasRecovered() {
    apply(new Report(B, at(B, 9)));

    boot(B, at(B, 8), ALL);
    boot(B, at(B, 50), ALL);

    assertThat(group(0).seatOf(B).status()).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void onlyTheShardsThatANodeLacksAreIncomplete() {
    boot(B, at(B, 1), ShardSet.range(0, 3));

    assertThat(group(0).seatOf(B).status()).isEqualTo(Status.RESTARTED);
    assertThat(group(3).seatOf(B).status()).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void aBootThatArrivesLateOrTwiceIsRejected() {
    var boot = new Boot(B, ledger.groups().revision(), at(B, 1), ALL);
    apply(boot);

    assertThat(apply(boot)).isInstanceOf(ShardOutcome.Rejected.class);
  }

  @Test
  void marksMergeByMaximumAndClearOnlyOnceReached() {
    mark(view(0), 0, 7, 3);
    mark(view(0), 1, 5, 4);
    assertThat(ledger.groups().marks())
        .containsExactly(new Mark(ShardSet.of(0, 1), C, A, at(A, 7), B, at(B, 4)));

    assertThat(apply(new ClearMark(C, view(0), ALL, A, at(A, 6)))).isEqualTo(NOTHING);
    apply(new ClearMark(C, view(0), ShardSet.of(1), B, at(B, 4)));

    assertThat(ledger.groups().marks()).map(Mark::shards).containsExactly(ShardSet.of(0));
  }

  @Test
  void nothingSaidInAnOldViewCounts() {
    long old = view(0);
    mark(old, 0, 2, 2);
    boot(C, LogPosition.START, ShardSet.EMPTY);

    assertThat(mark(old, 1, 3, 3)).isEqualTo(new ShardOutcome.Marked(List.of(false)));
    assertThat(apply(new ClearMark(C, old, ALL, A, at(A, 9)))).isEqualTo(NOTHING);
    assertThat(apply(new Recovered(C, old, ALL, LogPosition.START))).isEqualTo(NOTHING);
  }

  @Test
  void aNewcomerInheritsTheMarkAndBlocksOtherMovesUntilItCounts() {
    mark(view(0), 0, 2, 2);
    seat(ALL, C, D);

    assertThat(group(0).seatOf(D).mark().shards()).containsExactly(0);
    assertThat(apply(new BeginMove(ALL, A, E))).isEqualTo(NOTHING);

    apply(new Recovered(D, view(0), ALL, at(D, 1)));
    assertThat(apply(new BeginMove(ALL, A, E))).isEqualTo(new Changed(ALL));
  }

  @Test
  void aNewcomerThatNeverCountedMayBeReplaced() {
    seat(ALL, C, D);
    seat(ALL, D, E);

    assertThat(group(0).leaving()).isEqualTo(new Group.Handover(C, E));
  }

  @Test
  void noMemberIsUnseatedWhileAnotherIsIncomplete() {
    boot(A, LogPosition.START, ShardSet.EMPTY);

    seat(ALL, C, D);

    assertThat(group(0).members()).containsExactly(A, B, C);
  }

  @Test
  void groupsThatMovesHaveSplitGrowTogetherAgain() {
    for (int shard : ALL) {
      seat(ShardSet.of(shard), C, D);
      apply(new Recovered(D, view(shard), ShardSet.of(shard), at(D, 1)));
      assertThat(ledger.groups().list()).hasSizeLessThanOrEqualTo(2);
    }

    assertThat(ledger.groups().copysets()).containsExactly(new Copyset(List.of(A, B, D), ALL));
  }

  @Test
  void anOverrideLeavesAServingMajorityAlone() {
    boot(C, LogPosition.START, ShardSet.EMPTY);

    assertThat(apply(new Trust(ALL, C, 0, true))).isEqualTo(NOTHING);
  }

  @Test
  void aNodeThatAnOverrideLeftOutStaysSoWithoutItsSeatUntilItsDiskIsCleared() {
    apply(new ShardCommand.TrackHolders());
    List.of(B, C).forEach(node -> boot(node, LogPosition.START, ShardSet.EMPTY));
    long before = view(0);
    apply(new Trust(ALL, A, 0, true));
    List.of(A, B).forEach(node -> apply(new Recovered(node, view(0), ALL, at(node, 2))));
    apply(new ShardCommand.Pooled(C, before, ALL));
    apply(new ShardCommand.Purged(C, ALL, ledger.formerHolders().serial()));
    apply(new BeginMove(ALL, C, D));
    apply(new TakeSeat(D, ledger.logOf(D).boot(), view(0), ALL));
    apply(new Recovered(D, view(0), ALL, at(D, 2)));
    assertThat(ledger.groups().leftOutAt(C)).isEqualTo(ALL);

    apply(new ShardCommand.Purged(C, ALL, ledger.formerHolders().serial()));

    assertThat(ledger.groups().leftOutAt(C)).isEqualTo(ShardSet.EMPTY);
    assertThat(ledger.groups().leftOutAt(A)).isEqualTo(ALL);
  }

  @Test
  void anOverrideThatAnEarlierBuildLoggedLeavesNobodyOut() {
    List.of(B, C).forEach(node -> boot(node, LogPosition.START, ShardSet.EMPTY));

    assertThat(apply(new Trust(ALL, A, 0, false))).isEqualTo(new Changed(ALL));

    assertThat(ledger.groups().list()).allMatch(group -> group.leftOut().isEmpty());
  }

  @Test
  void aNodeSaysOnlyOnceWhichOfItsCopiesPredateTheRecordOfOverrides() {
    apply(new ShardCommand.Predates(A, ShardSet.of(0)));
    assertThat(ledger.groups().leftOutAt(A)).isEqualTo(ShardSet.of(0));
    apply(new ShardCommand.Pooled(A, view(0), ALL));
    boot(A, at(A, 1), ALL);
    apply(new ShardCommand.Report(A, at(A, 2)));
    apply(new ShardCommand.Purged(A, ALL, 0));

    apply(new ShardCommand.Predates(A, ALL));

    assertThat(ledger.groups().leftOutAt(A)).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void fromThenOnEveryOverrideIsRemembered() {
    apply(new ShardCommand.Predates(C, ShardSet.EMPTY));
    List.of(B, C).forEach(node -> boot(node, LogPosition.START, ShardSet.EMPTY));

    apply(new Trust(ALL, A, 0, false));

    assertThat(ledger.groups().leftOutAt(C)).isEqualTo(ALL);
  }

  @Test
  void storedOverridesBeginNoEpochAndTheUpgradeBeginsOne() {
    List.of(B, C).forEach(node -> boot(node, LogPosition.START, ShardSet.EMPTY));
    apply(new Trust(ALL, A, 0, true));
    assertThat(group(0).epoch()).isZero();

    bootAt(1, D, at(D, 1));
    long upgrade = view(0);
    bootAt(2, A, at(A, 1));

    assertThat(group(0).epoch()).isEqualTo(upgrade);
    assertThat(group(0).versionedEpoch()).isZero();
  }

  @Test
  void aNewClusterHasNoEpoch() {
    ledger = ShardLedger.initial(List.of(new Copyset(List.of(A, B, C), ALL)));

    List.of(A, B, C).forEach(node -> bootAt(1, node, LogPosition.START));

    assertThat(group(0).epoch()).isZero();
  }

  @Test
  void versionedWritesJoinTheEpochInANewViewOnceNoCopyIsLeftOut() {
    List.of(A, B, C).forEach(node -> bootAt(1, node, at(node, 1)));
    long before = group(0).epoch();
    apply(new Trust(ALL, A, 0, true));
    long override = view(0);
    List.of(A, B).forEach(node -> apply(new ShardCommand.Pooled(node, override, ALL)));
    assertThat(group(0).versionedEpoch()).isEqualTo(before);

    apply(new ShardCommand.Pooled(C, override, ALL));

    assertThat(group(0).versionedEpoch()).isEqualTo(group(0).epoch()).isEqualTo(override);
    assertThat(view(0)).isGreaterThan(override);
  }

  @Test
  void aDiskFromBeforeAnOverrideIsLeftOutAgainWithItsDamagedShards() {
    List.of(A, B, C).forEach(node -> bootAt(1, node, at(node, 1)));
    LogPosition takenOut = at(C, 1);
    apply(new Trust(ALL, A, 0, true));
    boot(C, LogPosition.START, ShardSet.EMPTY);
    apply(new Report(C, at(C, 1)));
    apply(new ShardCommand.Pooled(C, view(0), ALL));

    apply(new Boot(C, Long.MAX_VALUE, takenOut, ShardSet.of(0), 1, ShardSet.of(1), null, null, 0));

    assertThat(ledger.groups().leftOutAt(C)).isEqualTo(ShardSet.range(0, 2));
  }

  @Test
  void groupsThatGrowTogetherKeepTheLaterEpoch() {
    List.of(A, B, C).forEach(node -> bootAt(1, node, at(node, 1)));
    apply(new Trust(ShardSet.of(3), A, 0, true));
    long override = view(3);
    List.of(A, B, C).forEach(node -> apply(new ShardCommand.Pooled(node, override, ALL)));

    for (int shard : List.of(0, 3)) {
      List.of(A, B, C).forEach(node -> apply(new Recovered(node, view(shard), ALL, at(node, 2))));
    }

    assertThat(ledger.groups().list()).hasSize(1);
    assertThat(group(0).versionedEpoch()).isEqualTo(group(0).epoch()).isEqualTo(override);
  }

  @Test
  void anAcceptedLossBeginsAnEpochForVersionedWritesToo() {
    loseEntries(1);

    bootAt(1, A, at(A, 1));

    assertThat(group(0).versionedEpoch()).isEqualTo(group(0).epoch()).isGreaterThan(1L << 40);
  }

  @Test
  void theClockOrdersTwoLossesThatWereAcceptedFromOneCopy() {
    loseEntries(1);
    ShardLedger copy = ledger;
    bootAt(2_000_000_000_000L, A, at(A, 1));
    long first = view(0);

    ledger = copy;
    bootAt(2_000_000_060_000L, B, at(B, 1));

    assertThat(group(0).epoch()).as("though B remembers nothing of the first").isGreaterThan(first);
  }

  @Test
  void aLaterEraNeverLowersTheViewsThatTheClockGave() {
    loseEntries(1);
    bootAt(2_000_000_000_000L, A, at(A, 1));
    long byTheClock = view(0);

    loseEntries(2);
    bootAt(1, A, at(A, 1));

    assertThat(group(0).epoch()).isGreaterThan(byTheClock);
  }

  @Test
  void withNoAcceptedLossALogFromTheFutureIsStillRejected() {
    assertThat(bootAt(1, A, new LogPosition(1_000, 1))).isInstanceOf(ShardOutcome.Rejected.class);
  }

  private void loseEntries(long era) {
    ledger = ledger.afterLostEntries(new Groups(era << 40, ledger.groups().list()));
  }

  private ShardOutcome bootAt(long clockMillis, NodeId node, LogPosition logEnd) {
    return apply(
        new Boot(node, ledger.groups().revision(), logEnd, ALL, clockMillis, null, null, null, 0));
  }

  private ShardOutcome apply(ShardCommand command) {
    ShardLedger.Applied applied = ledger.apply(COMMANDS.decode(COMMANDS.encode(command)));
    ledger = LEDGERS.decode(LEDGERS.encode(applied.ledger()));
    return applied.outcome();
  }

  private void boot(NodeId node, LogPosition logEnd, ShardSet intact) {
    apply(new Boot(node, ledger.groups().revision(), logEnd, intact));
  }

  private ShardOutcome mark(long view, int shard, long inA, long inB) {
    var mark = new Mark(ShardSet.of(shard), C, A, at(A, inA), B, at(B, inB));
    return apply(new AddMarks(List.of(new MarkInView(view, mark))));
  }

  private void seat(ShardSet shards, NodeId from, NodeId to) {
    apply(new BeginMove(shards, from, to));
    apply(new TakeSeat(to, ledger.logOf(to).boot(), view(shards.next(0)), shards));
  }

  private LogPosition at(NodeId node, long offset) {
    return new LogPosition(ledger.logOf(node).boot(), offset);
  }

  private long view(int shard) {
    return group(shard).view();
  }

  private Group group(int shard) {
    return ledger.groups().list().stream()
        .filter(group -> group.shards().contains(shard))
        .findFirst()
        .orElseThrow();
  }
}
