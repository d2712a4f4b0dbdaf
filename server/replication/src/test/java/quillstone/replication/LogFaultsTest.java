package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand.AddMarks;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Disk;
import quillstone.replication.log.EarlierLogs;
import quillstone.testkit.world.Delay;

/**
 * Faults of the log's disk that strike every replica alike, so that no peer can make up for them.
 */
class LogFaultsTest {
  /** Fails some calls of one method in a row, either before they take effect or after. */
  private static final class Fault {
    final String method;
    final int first;
    final int count;
    final boolean takesEffect;
    boolean struck;

    Fault(String method, int first, int count, boolean takesEffect) {
      this.method = method;
      this.first = first;
      this.count = count;
      this.takesEffect = takesEffect;
    }

    Disk around(Disk disk) {
      int[] calls = {0};
      return (Disk)
          Proxy.newProxyInstance(
              Disk.class.getClassLoader(),
              new Class<?>[] {Disk.class},
              (_, called, arguments) -> {
                // A cut only follows a failed append.
                boolean provokes = method.equals("truncate") && called.getName().equals("append");
                int call = provokes || called.getName().equals(method) ? calls[0]++ : -1;
                if (call < first || call >= first + count) {
                  return called.invoke(disk, arguments);
                }
                struck = true;
                var error = CompletableFuture.failedFuture(new IOException("Input/output error"));
                return takesEffect
                    ? ((CompletableFuture<?>) called.invoke(disk, arguments))
                        .thenCompose(_ -> error)
                    : error;
              });
    }

    @Override
    public String toString() {
      return "%d of %s from call %d, with effect: %b".formatted(count, method, first, takesEffect);
    }
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"list", "read", "append", "sync", "truncate", "delete"})
  void everyAcknowledgedWriteIsLeftWhicheverCallFails(String method) {
    int first = 0;
    for (boolean struck = true; struck; first++) {
      struck = false;
      for (int count : List.of(1, 6)) {
        for (boolean takesEffect : List.of(false, true)) {
          var fault = new Fault(method, first, count, takesEffect);
          writeAndRestart(fault);
          struck |= fault.struck;
        }
      }
    }
    assertThat(first).as("calls that were made to fail").isGreaterThan(1);
  }

  /** The fault strikes in a start, in writes or in a trim, and again at the start after a crash. */
  private static void writeAndRestart(Fault fault) {
    var trio = new Trio(Trio.SMALL);
    trio.machine(C).crash();
    var acknowledged = new ArrayList<Write>();
    trio.disks = fault::around;
    for (int life = 0; life < 2; life++) {
      for (int i = 0; i < 4; i++) {
        Write write = i == 3 ? takedown("t" + life) : put(life + "-" + i, "x".repeat(8000));
        if (trio.write(write) instanceof Outcome.Written) {
          acknowledged.add(write);
        }
      }
      trio.machine(A).crash();
      trio.machine(B).crash();
      for (NodeId alone : List.of(A, B)) {
        trio.start(alone);
        trio.await("it has booted", () -> trio.replica(alone).inUse().equals(Trio.ALL));
        for (Write write : acknowledged) {
          assertThat(trio.heldBy(alone, write.id()).body())
              .as("%s on %s after %s", write.id(), alone, fault)
              .isEqualTo(write.body());
        }
        trio.machine(alone).crash();
      }
      trio.start(A, B);
      trio.awaitServing(A, B);
    }
    assertThat(acknowledged).hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void aReplicaThatHasLostItsOlderFileDoesNotUndoATakedown() {
    loseTheOlderFile(_ -> {});
  }

  @Test
  void norDoesOneThatLostItUnderAnEarlierRelease() {
    loseTheOlderFile(trio -> rewriteLogAsEarlierRelease(trio, A));
  }

  @Test
  void norWhileItsOnlyPeerHasMissedTheTakedownToo() {
    // A crash keeps a random part of what the index had not committed.
    for (int attempt = 0; attempt < 8; attempt++) {
      var trio = new Trio();
      trio.mustWrite(put("filing", "sealed"));
      trio.world.runFor(70 * SECONDS);
      trio.machine(C).crash();
      trio.mustWrite(takedown("filing"));
      trio.mustWrite(Trio.puts("d", 20 + attempt));
      trio.world.runFor(6 * SECONDS);
      ShardSet written = ShardSet.of(Key.of("filing", Trio.ALL.size()).shard());
      for (Write write : Trio.puts("d", 20 + attempt)) {
        written = written.union(ShardSet.of(Key.of(write.id(), Trio.ALL.size()).shard()));
      }
      restartAndEmptyTheOlderFile(trio);
      rewriteLogAsEarlierRelease(trio, A);
      trio.machine(B).crash();

      trio.start(A, C);
      trio.world.runFor(20 * SECONDS);

      // A shard that took no write while c was away has no mark, and is rightly served.
      ShardSet served = trio.replica(A).status().serving();
      assertThat(served.intersect(written)).as("a serves what it may have lost").isEmpty();
      assertThat(trio.fresh(C).intersect(written)).as("c answers for it").isEmpty();

      // By now the log has no frame of the earlier release left.
      trio.world.runFor(130 * SECONDS);
      trio.machine(A).crash();
      trio.start(A);
      trio.world.runFor(20 * SECONDS);
      assertThat(trio.replica(A).status().serving()).as("after a restart").isEqualTo(served);

      trio.start(B);
      trio.awaitServing(A, B, C);
      trio.await("c has caught up", () -> trio.heldBy(C, "filing").action() == Action.TAKEDOWN);
      assertThat(trio.heldBy(A, "filing").action()).isEqualTo(Action.TAKEDOWN);
    }
  }

  @Test
  void threeMarkedReplicasAreUpgradedWithoutAnOverrideThoughEachRestartsMeanwhile() {
    var trio = new Trio();
    trio.mustWrite(put("filing", "sealed"));
    trio.world.runFor(6 * SECONDS);
    Group group = trio.groups().getFirst();
    group.members().forEach(node -> trio.machine(node).crash());
    for (int i = 0; i < 3; i++) {
      Seat first = group.seats().get((i + 1) % 3);
      Seat second = group.seats().get((i + 2) % 3);
      var mark =
          new Mark(
              Trio.ALL,
              group.members().get(i),
              first.node(),
              new LogPosition(first.boot(), 1),
              second.node(),
              new LogPosition(second.boot(), 1));
      var _ = trio.controllers.apply(new AddMarks(List.of(new MarkInView(group.view(), mark))));
    }
    assertThat(trio.groups().getFirst().seats()).allMatch(seat -> seat.mark() != null);
    for (NodeId node : group.members()) {
      rewriteLogAsEarlierRelease(trio, node);
      trio.start(node);
      trio.world.runFor(130 * SECONDS);
      trio.machine(node).crash();
    }

    trio.start(A, B, C);

    trio.awaitServing(A, B, C);
    trio.await(
        "no mark is left",
        () -> trio.groups().getFirst().seats().stream().allMatch(seat -> seat.mark() == null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpgradeInTheMiddleOfATakeoverEndsOnceTheFormerMemberRuns(boolean formerIsLate) {
    var trio = new Trio();
    trio.mustWrite(put("filing", "sealed"));
    trio.machine(B).crash();
    trio.mustWrite(takedown("filing"));
    trio.world.runFor(6 * SECONDS);
    trio.start(D);
    var _ = trio.controllers.apply(new BeginMove(Trio.ALL, C, D));
    trio.await("d has the seat", () -> trio.groups().getFirst().leaving() != null);
    for (NodeId node : List.of(A, B, C, D)) {
      trio.machine(node).crash();
      rewriteLogAsEarlierRelease(trio, node);
    }

    trio.start(A, B, D);
    if (formerIsLate) {
      trio.world.runFor(30 * SECONDS);
      // Only c can make up for a takedown that b missed, and that a may have lost.
      assertThat(trio.replica(A).status().waits()).anyMatch(wait -> wait.contains("[c]"));
    }
    trio.start(C);

    trio.awaitServing(A, B, D);
    trio.await(
        "all are fresh",
        () ->
            trio.groups().stream()
                .flatMap(group -> group.seats().stream())
                .allMatch(seat -> seat.mark() == null));
    assertThat(trio.heldBy(B, "filing").action()).isEqualTo(Action.TAKEDOWN);
  }

  private static void rewriteLogAsEarlierRelease(Trio trio, NodeId node) {
    Disk disk = trio.machine(node).start().disk();
    for (Disk.FileInfo file : trio.world.await(disk.list())) {
      if (file.name().startsWith("0.beginning.")) {
        trio.world.await(disk.delete(file.name()));
      } else if (file.name().endsWith(".log")) {
        byte[] bytes = trio.world.await(disk.read(file.name(), 0, (int) file.bytes()));
        trio.world.await(disk.replace(file.name(), EarlierLogs.unsealed(bytes)));
      }
    }
    trio.machine(node).crash();
  }

  private static void loseTheOlderFile(Consumer<Trio> whileDown) {
    for (int attempt = 0; attempt < 4; attempt++) {
      var trio = new Trio();
      trio.mustWrite(put("filing", "sealed"));
      trio.world.runFor(70 * SECONDS);
      trio.mustWrite(takedown("filing"));
      trio.mustWrite(Trio.puts("d", 20 + attempt));
      trio.world.runFor(6 * SECONDS);
      restartAndEmptyTheOlderFile(trio);
      whileDown.accept(trio);

      trio.start(A);
      trio.awaitServing(A);

      assertThat(trio.heldBy(A, "filing").action()).isEqualTo(Action.TAKEDOWN);
      assertThat(trio.documentsOn(A)).isEqualTo(21 + attempt);
    }
  }

  @Test
  void aReplicaWhoseReadsStallTurnsPutsAwayAndLaterCatchesUp() {
    var trio = new Trio(ReplicationSettings.forHeap(256 << 20));
    trio.machine(C).boot().store().setLatency(Delay.fixed(20 * SECONDS));
    double most = 0;
    for (int i = 0; i < 30; i++) {
      trio.mustWrite(put("d" + i, "x".repeat(1 << 20)));
      trio.world.runFor(10 * MILLIS);
      most = Math.max(most, trio.measured("quillstone.replica.lookup.bytes"));
    }
    assertThat(most).isBetween(4e6, 6e6);

    trio.machine(C).boot().store().setLatency(Delay.fixed(MILLIS));
    trio.world.runFor(60 * SECONDS);
    trio.await("c has caught up", () -> trio.documentsOn(C) == 30);
    assertThat(trio.measured("quillstone.replica.lookup.bytes")).isZero();
  }

  /** Leaves a down. */
  private static void restartAndEmptyTheOlderFile(Trio trio) {
    trio.machine(A).crash();
    String older = segments(trio).getFirst();
    trio.start(A);
    trio.awaitServing(A);
    trio.world.await(trio.machine(A).boot().disk().truncate(older.replace("log/", ""), 0));
    assertThat(segments(trio)).hasSize(2);
    trio.machine(A).crash();
  }

  private static List<String> segments(Trio trio) {
    return trio.drive(A).files().stream()
        .map(Disk.FileInfo::name)
        .filter(name -> name.endsWith(".log"))
        .toList();
  }
}
