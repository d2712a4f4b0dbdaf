package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.replication.Trio.put;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand.BeginMove;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.replication.message.Protocols;
import quillstone.testkit.world.Fabric;

/** Copies over a link that needs seconds for one message. */
class SlowLinkTest {
  private static final int DOCUMENTS = 500;

  private final Trio trio = new Trio(Trio.SMALL);
  private long linkFreeNanos;

  @ParameterizedTest(name = "{0} bytes a second")
  @ValueSource(ints = {500, 50})
  void anEmptyReplicaRecovers(int bytesPerSecond) {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.machine(C).crash();
    trio.drive(C).wipe();
    throttle(C, bytesPerSecond);

    trio.start(C);

    awaitCopy(bytesPerSecond, () -> trio.replica(C).status().serving().equals(ALL));
    assertThat(trio.documentsOn(C)).isEqualTo(DOCUMENTS);
  }

  @Test
  void aServingReplicaCatchesUp() {
    Fabric.Rule cut = trio.world.fabric().isolate(C);
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.world.runFor(SECONDS);
    cut.lift();
    throttle(C, 500);

    awaitCopy(500, () -> trio.groups().getFirst().seatOf(C).mark() == null);
    assertThat(trio.documentsOn(C)).isEqualTo(DOCUMENTS);
  }

  @Test
  void aMoveEnds() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.start(D);
    throttle(D, 500);

    trio.controllers.apply(new BeginMove(ALL, C, D));

    awaitCopy(500, () -> trio.groups().stream().noneMatch(Group::moving));
    assertThat(trio.documentsOn(D)).isEqualTo(DOCUMENTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aRecoveryLeavesASourceThatStillTalksButHasStoppedHearing(String deaf) {
    beginRecovery();

    trio.world.fabric().cut(C, new NodeId(deaf));
    for (int i = 0; i < 200 && trio.replica(C).status().serving().isEmpty(); i++) {
      trio.mustWrite(put("more" + i, "x"));
      trio.world.runFor(100 * MILLIS);
    }

    assertThat(trio.replica(C).status().serving()).isEqualTo(ALL);
  }

  @Test
  void aLongWaitForOneSourceDoesNotKeepARecoveryWithAnotherThatHasDied() {
    Fabric.Rule cut = trio.world.fabric().cut(B, C);
    beginRecovery();
    trio.machine(A).pause();
    trio.world.runFor(300 * SECONDS);
    cut.lift();
    awaitMoreFiles();

    trio.machine(B).crash();
    trio.machine(A).resume();

    assertThat(trio.world.runUntil(this::hasRecovered, 15 * SECONDS)).isTrue();
  }

  @Test
  void answersThatOneStallHeldUpDoNotKeepARecoveryWithThatSourceOnceItHasDied() {
    Fabric.Rule cut = trio.world.fabric().cut(B, C);
    beginRecovery();
    linkFreeNanos += 600 * SECONDS;
    trio.world.runFor(600 * SECONDS);
    awaitMoreFiles();

    trio.machine(A).crash();
    cut.lift();

    assertThat(trio.world.runUntil(this::hasRecovered, 60 * SECONDS)).isTrue();
  }

  @Test
  void aCoordinatorNamesTheReplicasThatItsWritesMissUntilTheyAreBack() {
    List<Fabric.Rule> lags =
        List.of(A, B).stream()
            .map(node -> trio.world.fabric().starve(node, Protocol.Traffic.CHANGES))
            .toList();
    var _ = trio.write(put("one", "x"));

    trio.world.runFor(30 * SECONDS);
    assertThat(trio.controllers.unreached()).containsExactly(A, B);

    lags.forEach(Fabric.Rule::lift);
    trio.world.runFor(2 * SECONDS);
    assertThat(trio.controllers.unreached()).isEmpty();
  }

  @Test
  void aNewViewDoesNotMakeItForgetThem() {
    Fabric.Rule lag = trio.world.fabric().starve(A, Protocol.Traffic.CHANGES);
    var _ = trio.write(put("one", "x"));
    trio.world.runFor(30 * SECONDS);
    long view = trio.groups().getFirst().view();

    trio.machine(C).crash();
    trio.start(C);

    assertThat(trio.world.runUntil(() -> !trio.controllers.unreached().contains(A), 30 * SECONDS))
        .as("a is taken to be reached")
        .isFalse();
    assertThat(trio.groups().getFirst().view()).isGreaterThan(view);
    lag.lift();
    trio.world.runFor(2 * SECONDS);
    assertThat(trio.controllers.unreached()).isEmpty();
  }

  private void beginRecovery() {
    trio.mustWrite(Trio.puts("d", DOCUMENTS));
    trio.machine(C).crash();
    trio.drive(C).wipe();
    throttle(C, 20_000);
    trio.start(C);
    awaitMoreFiles();
  }

  /** Returns in the middle of the copy. */
  private void awaitMoreFiles() {
    String meter = "quillstone.replica.imported.shards";
    double before = trio.measured(meter);
    trio.await("another shard is copied", () -> trio.measured(meter) > before);
    assertThat(trio.measured(meter)).isLessThan(ALL.size() - 1);
  }

  private boolean hasRecovered() {
    return trio.replica(C).status().serving().equals(ALL);
  }

  /** Allows some times what the documents alone would take. */
  private void awaitCopy(int bytesPerSecond, BooleanSupplier done) {
    long nanos = 6L * DOCUMENTS * 150 / bytesPerSecond * SECONDS;
    assertThat(trio.world.runUntil(done, nanos)).as("the copy has ended").isTrue();
  }

  /** Peers' replies to the node queue for one link. */
  private void throttle(NodeId node, int bytesPerSecond) {
    Fabric fabric = trio.world.fabric();
    fabric.drop(
        envelope -> {
          if (!envelope.to().equals(node) || !Protocols.TO_PEER.contains(envelope.protocol())) {
            return false;
          }
          var reply = (Protocols.Return) envelope.message();
          long bytes = Protocols.TO_PEER.getFirst().codec().encode(reply).length;
          // The messages of this cluster are 500 times smaller than real ones, but not their heads.
          long nanos = (bytes < 200 ? 1 : bytes) * SECONDS / bytesPerSecond;
          linkFreeNanos = Math.max(linkFreeNanos, trio.world.nanos()) + nanos;
          trio.world.after(linkFreeNanos - trio.world.nanos(), () -> fabric.carry(envelope));
          return true;
        });
  }
}
