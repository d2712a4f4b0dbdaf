package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.runtime.Disk;
import quillstone.model.store.ShardStore;
import quillstone.replication.replica.Replica;
import quillstone.testkit.world.Drive;

/** Logs that could not be read at a start, and were replaced by zeros. */
class KeptLogTest {
  private static final int DOCUMENTS = 30;

  private static final List<NodeId> NODES = List.of(A, B, C);

  private final Trio trio = new Trio();
  private LongPredicate isBadBlock = _ -> true;
  private final Set<NodeId> mended = new HashSet<>();

  /** Of each file, at the start. */
  private int readableBytes;

  /** How many of the files that are not kept yet a start cannot read, from the first on. */
  private int filesPerStart = Integer.MAX_VALUE;

  private boolean noteStays;

  @BeforeEach
  void write() {
    trio.mustWrite(put("filing", "sealed"));
    for (int i = 0; i < DOCUMENTS; i++) {
      trio.mustWrite(put("d" + i, "x".repeat(2000)));
    }
    trio.mustWrite(takedown("filing"));
    trio.world.runFor(6 * SECONDS);
    trio.stores = KeptLogTest::undamaged;
  }

  @Test
  void logsThatCanBeReadAgainNeedNoOverrideThoughAllRestartMeanwhile() {
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();
    List.of(A, B, C).forEach(node -> trio.machine(node).crash());
    start(A, B, C);
    assertNoneServes();

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.documentsOn(C)).isEqualTo(DOCUMENTS + 1);
    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norIfEachCrashedInTheStartThatCouldNotReadIt() {
    for (NodeId node : NODES) {
      long boots = trio.controllers.count(ShardCommand.Boot.class);
      restartWithUnreadableLogs(node);
      trio.await("it boots", () -> trio.controllers.count(ShardCommand.Boot.class) > boots);
      trio.machine(node).crash();
    }
    start(A, B, C);
    assertNoneServes();

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norIfTheNextStartCannotReadTheNewLogEither() {
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norIfALaterStartCannotReadOnlyTheFirstFileOfTheNewLog() {
    loseTheFirstFileOfTheNewLogToo(() -> {});

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.documentsOn(C)).isEqualTo(DOCUMENTS + 1);
    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void whichHidesNoGapInTheOldOne() {
    loseTheFirstFileOfTheNewLogToo(this::damageWhatIsKept);

    isBadBlock = _ -> false;

    assertNoneServes();
    assertNoneServes();
  }

  @Test
  void butTheNewLogHidesNoGapInTheOldOne() {
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();
    damageWhatIsKept();
    restartWithUnreadableLogs(A, B, C);

    isBadBlock = _ -> false;

    assertNoneServes();
    assertNoneServes();
  }

  @Test
  void norDoesTheNoteOfAStartOnAnOldDiskVouchForItsFirstFrame() {
    trio.machine(A).crash();
    Drive.Snapshot old = trio.drive(A).snapshot();
    start(A);
    trio.awaitServing(A);
    trio.mustWrite(takedown("d1"));
    trio.world.runFor(6 * SECONDS);
    NODES.forEach(node -> trio.machine(node).crash());
    trio.drive(A).restore(old);
    List.of(B, C).forEach(node -> trio.drive(node).wipe());

    noteStays = true;
    restartWithUnreadableLogs(A);
    trio.world.runFor(5 * SECONDS);
    trio.machine(A).crash();
    noteStays = false;
    restartWithUnreadableLogs(A);
    trio.world.runFor(5 * SECONDS);
    isBadBlock = _ -> false;
    start(B, C);

    assertNoneServes();
    assertNoneServes();
  }

  @Test
  void oneThatMissedWritesWaitsForOneThatHasThem() {
    trio.machine(C).crash();
    trio.mustWrite(Trio.puts("in every shard ", 100));
    trio.mustWrite(takedown("d1"));
    restartWithUnreadableLogs(A, B, C);
    mended.add(C);
    assertNoneServes();

    mended.add(A);

    trio.awaitServing(A, B, C);
    assertThat(trio.heldBy(C, "d1").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void anOldLogGainsNothingByBeingReadWhole() {
    List<Drive.Snapshot> old = NODES.stream().map(node -> trio.drive(node).snapshot()).toList();
    trio.mustWrite(takedown("d1"));
    trio.world.runFor(6 * SECONDS);
    NODES.forEach(node -> trio.machine(node).crash());
    NODES.forEach(node -> trio.drive(node).restore(old.get(NODES.indexOf(node))));
    restartWithUnreadableLogs(A, B, C);

    isBadBlock = _ -> false;

    assertNoneServes();
  }

  @Test
  void writesThatNoReportCoversAreNotGivenUpWithTheLastBlock() {
    trio.mustWrite(put("padding", "x".repeat(8000)));
    trio.world.runFor(6 * SECONDS);
    long reportedBytes = NODES.stream().mapToLong(this::logBytes).max().orElseThrow();
    trio.controllers.setDown(true);
    trio.mustWrite(put("padding", "y".repeat(8000)));
    trio.mustWrite(takedown("d1"));
    long firstBad = reportedBytes / 4096 + 1;
    isBadBlock = block -> block >= firstBad;
    readableBytes = (int) firstBad * 4096;
    restartWithUnreadableLogs(A, B, C);
    trio.controllers.setDown(false);
    assertNoneServes();

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.get("d1").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void norAreTheyIfTheThirdReplicaIsSoundAndMissedThem() {
    trio.mustWrite(put("padding", "x".repeat(8000)));
    trio.world.runFor(6 * SECONDS);
    long firstBad = Math.max(logBytes(A), logBytes(B)) / 4096 + 1;
    var cut = trio.world.fabric().isolate(C);
    trio.mustWrite(put("padding", "y".repeat(8000)));
    trio.mustWrite(takedown("d1"));
    isBadBlock = block -> block >= firstBad;
    readableBytes = (int) firstBad * 4096;
    List.of(A, B).forEach(node -> trio.drive(node).loseAllSinceCheckpoint());
    restartWithUnreadableLogs(A, B);
    cut.lift();
    trio.world.runFor(60 * SECONDS);
    assertThat(trio.heldBy(A, "d1").action()).as("what can be read").isEqualTo(Action.PUT);
    assertThat(trio.write(put("d1", "back"))).isNotInstanceOf(Outcome.Written.class);
    assertThat(trio.fresh(C)).isNotEqualTo(Trio.ALL);

    isBadBlock = _ -> false;

    trio.awaitServing(A, B, C);
    assertThat(trio.get("d1").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aNodeThatIsDrainedAfterAnOverrideKeepsItsLogUntilItCanBeRead() {
    overrideDuringTheErrors();
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(Trio.ALL, C, D));
    trio.awaitServing(D);
    trio.world.runFor(60 * SECONDS);
    trio.machine(C).crash();
    start(C);
    trio.world.runFor(60 * SECONDS);
    assertThat(keptOn(C)).isNotEmpty();

    mended.add(C);

    trio.await("c has dropped its shards", () -> trio.machine(C).boot().store().shards().isEmpty());
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS + 1);
    assertThat(keptOn(C)).isEmpty();
  }

  @Test
  void whatCanBeReadAgainIsPooledBeforeAnOverride() {
    restartWithUnreadableLogs(A, B, C);
    trio.world.runFor(100 * SECONDS);
    CompletableFuture<Void> erased = erase(A);
    trio.world.runFor(20 * SECONDS);
    assertThat(erased).isNotDone();

    isBadBlock = _ -> false;
    trio.await("b has it all", () -> trio.documentsOn(B) == DOCUMENTS + 1);
    trust(A);

    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
    trio.await("the erasure ends", erased::isDone);
    assertThat(keptOn(A)).isEmpty();
  }

  @Test
  void anOverrideDeletesNothingThatCannotBeReadYetEvenAfterARestart() {
    overrideDuringTheErrors();
    List.of(A, B, C).forEach(node -> trio.machine(node).crash());
    start(A, B, C);
    trio.awaitServing(A, B, C);
    CompletableFuture<Void> erased = erase(A);
    trio.world.runFor(60 * SECONDS);
    assertThat(erased).isNotDone();
    assertThat(trio.replica(A).status().alarms()).singleElement().asString().contains(".log.");

    isBadBlock = _ -> false;

    trio.await("b has it all", () -> trio.documentsOn(B) == DOCUMENTS + 1);
    assertThat(trio.get("filing").action()).isEqualTo(Action.TAKEDOWN);
    trio.await("the erasure ends", erased::isDone);
    assertThat(keptOn(A)).isEmpty();
  }

  @Test
  void norDoesANodeThatWasDownDuringIt() {
    restartWithUnreadableLogs(A, B, C);
    trio.world.runFor(30 * SECONDS);
    trio.machine(C).crash();
    trio.controllers.apply(new ShardCommand.Trust(Trio.ALL, A, 0, true));
    trio.awaitServing(A, B);
    start(C);
    trio.awaitServing(C);

    trio.world.runFor(60 * SECONDS);

    assertThat(trio.replica(C).status().alarms()).singleElement().asString().contains(".log.");
    assertThat(keptOn(C)).isNotEmpty();
  }

  @Test
  void anOperatorCanGiveTheFileUpByDeletingIt() {
    overrideDuringTheErrors();
    CompletableFuture<Void> erased = erase(A);
    assertThat(keptOn(A)).isNotEmpty();

    Disk disk = trio.machine(A).boot().disk();
    for (Disk.FileInfo file : trio.world.await(disk.list())) {
      if (file.name().contains(".log.")) {
        trio.world.await(disk.delete(file.name()));
      }
    }

    trio.await("the erasure ends", erased::isDone);
    trio.await("health is green", () -> trio.replica(A).status().alarms().isEmpty());
    assertThat(keptOn(A)).isEmpty();
  }

  @Test
  void aBlockThatStaysBadCostsOnlyItsFrames() {
    isBadBlock = block -> block == 5;
    restartWithUnreadableLogs(A, B, C);

    trio.await("the rest is back", () -> trio.documentsOn(A) >= DOCUMENTS - 2);
    assertThat(trio.heldBy(A, "filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aFileThatStaysUnreadableGoesOncePeersHaveSuppliedEverything() {
    restartWithUnreadableLogs(A);

    CompletableFuture<Void> erased = erase(A);

    trio.await("the erasure ends", erased::isDone);
    assertThat(trio.documentsOn(A)).isEqualTo(DOCUMENTS + 1);
    assertThat(keptOn(A)).isEmpty();
  }

  @Test
  void whatIsReadLateRollsNothingBack() {
    trio.machine(A).crash();
    trio.mustWrite(put("d1", "revised"), takedown("d2"));
    isBadBlock = _ -> false;
    restartWithUnreadableLogs(A);

    trio.await("the file is gone", () -> keptOn(A).isEmpty());

    assertThat(trio.heldBy(A, "d1").body()).asString().isEqualTo("revised");
    assertThat(trio.heldBy(A, "d2").action()).isEqualTo(Action.TAKEDOWN);
  }

  private void damageWhatIsKept() {
    for (NodeId node : NODES) {
      Disk.FileInfo kept = keptOn(node).getLast();
      trio.drive(node).flipBit(kept.name(), kept.bytes() / 2 * Byte.SIZE);
    }
  }

  private void loseTheFirstFileOfTheNewLogToo(Runnable meanwhile) {
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();
    meanwhile.run();
    NODES.forEach(node -> trio.machine(node).crash());
    start(A, B, C);
    assertNoneServes();
    filesPerStart = 1;
    restartWithUnreadableLogs(A, B, C);
    assertNoneServes();
  }

  private void overrideDuringTheErrors() {
    restartWithUnreadableLogs(A, B, C);
    trio.world.runFor(30 * SECONDS);
    trust(A);
    trio.world.runFor(30 * SECONDS);
  }

  private void restartWithUnreadableLogs(NodeId... nodes) {
    List.of(nodes).forEach(node -> trio.machine(node).crash());
    for (NodeId node : nodes) {
      Disk disk = trio.machine(node).start().disk();
      int left = filesPerStart;
      for (Disk.FileInfo file : trio.world.await(disk.list())) {
        if (left > 0
            && file.name().endsWith(".log")
            && keptOn(node).stream().noneMatch(kept -> kept.name().startsWith(file.name()))) {
          left--;
          byte[] bytes = trio.world.await(disk.read(file.name(), 0, (int) file.bytes()));
          trio.world.await(disk.replace(file.name() + Disk.UNREADABLE, bytes));
          trio.world.await(
              disk.replace(
                  file.name(), Arrays.copyOf(Arrays.copyOf(bytes, readableBytes), bytes.length)));
        }
      }
      trio.machine(node).crash();
    }
    start(nodes);
  }

  private void start(NodeId... nodes) {
    for (NodeId node : nodes) {
      trio.disks = disk -> failing(node, disk);
      trio.start(node);
    }
  }

  private void assertNoneServes() {
    trio.world.runFor(30 * SECONDS);
    assertThat(NODES).allMatch(node -> trio.replica(node).status().serving().isEmpty());
  }

  private long logBytes(NodeId node) {
    return trio.drive(node).files().stream()
        .filter(file -> file.name().endsWith(".log"))
        .mapToLong(Disk.FileInfo::bytes)
        .sum();
  }

  private static ShardStore undamaged(ShardStore store) {
    return (ShardStore)
        Proxy.newProxyInstance(
            ShardStore.class.getClassLoader(),
            new Class<?>[] {ShardStore.class},
            (_, called, arguments) ->
                called.getName().equals("undiminished")
                    ? store.shards()
                    : called.invoke(store, arguments));
  }

  private Disk failing(NodeId node, Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, called, arguments) ->
                (called.getName().equals("read")
                            && !mended.contains(node)
                            && fails(
                                (String) arguments[0], (long) arguments[1], (int) arguments[2]))
                        || (noteStays
                            && called.getName().equals("delete")
                            && ((String) arguments[0]).contains("start"))
                    ? CompletableFuture.failedFuture(new IOException("Input/output error"))
                    : called.invoke(disk, arguments));
  }

  private boolean fails(String name, long offset, int length) {
    return name.endsWith(Disk.UNREADABLE)
        && LongStream.range(offset / 4096, Math.ceilDiv(offset + length, 4096))
            .anyMatch(isBadBlock);
  }

  private void trust(NodeId node) {
    long revision = trio.controllers.state().groups().revision();
    trio.world.await(
        trio.controllers.submit(new ShardCommand.Trust(Trio.ALL, node, revision, true), SECONDS));
    trio.awaitServing(A, B, C);
  }

  private CompletableFuture<Void> erase(NodeId node) {
    return CompletableFuture.completedFuture(trio.replica(node))
        .thenComposeAsync(Replica::trimLog, trio.machine(node).boot().loop());
  }

  private List<Disk.FileInfo> keptOn(NodeId node) {
    return trio.drive(node).files().stream()
        .filter(file -> file.name().endsWith(Disk.UNREADABLE))
        .toList();
  }
}
