package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.testkit.world.Delay;

/** How a replica proves batches that have no marks, and name their coordinator's read. */
class PeerProofTest {
  private static final long PATIENCE_NANOS = 120 * MILLIS;
  private static final long READER = 7;
  private static final ShardSet LOW = ShardSet.range(0, 4);
  private static final ShardSet HIGH = ALL.minus(LOW);

  private Trio trio = new Trio();

  /** What a batch was told, and how long the last of it took. */
  private final class Heard implements Prover.Verdict {
    final long beganNanos = trio.world.nanos();
    final List<ShardSet> fresh = new ArrayList<>();
    ShardSet open = ALL;
    long tookNanos;

    @Override
    public void fresh(ShardSet shards) {
      fresh.add(shards);
      unproven(shards);
    }

    @Override
    public void unproven(ShardSet shards) {
      assertThat(open.containsAll(shards)).as("each shard is judged once").isTrue();
      open = open.minus(shards);
      tookNanos = trio.world.nanos() - beganNanos;
    }
  }

  @Test
  void aPullServesItsReadAndEarlierOnesButNoLaterNorAnotherReaders() {
    assertThat(prove(C, READER, 20).fresh).containsExactly(ALL);
    trio.machine(A).pause();
    trio.machine(B).pause();

    assertThat(prove(C, READER, 20).fresh).containsExactly(ALL);
    assertThat(prove(C, READER, 19).fresh).containsExactly(ALL);
    assertThat(prove(C, READER, 21).fresh).isEmpty();
    assertThat(prove(C, READER + 1, 1).fresh).isEmpty();
    assertThat(prove(C, 0, 0).fresh).as("as release 0.6 asks").isEmpty();
  }

  @Test
  void anAnnouncedBatchFindsItsProofMade() {
    trio.world.fabric().setLatency(Delay.fixed(5 * MILLIS));
    onLoop(C, () -> trio.replica(C).expect(new Evidence.ByPeer(Long.MAX_VALUE, READER, 20)));
    trio.world.runFor(30 * MILLIS);

    Heard heard = prove(C, READER, 20);

    assertThat(heard.fresh).containsExactly(ALL);
    assertThat(heard.tookNanos).isLessThan(MILLIS);
  }

  @Test
  void aReplicaWaitsOnWhileItsPeersAnswerAndNotOnceTheyAreSilent() {
    trio.world.fabric().setLatency(Delay.fixed(30 * MILLIS));
    var _ = prove(C, READER, 1);
    trio.world.runFor(30 * MILLIS);

    Heard slow = prove(C, READER, 2);
    assertThat(slow.fresh).containsExactly(ALL);
    assertThat(slow.tookNanos).isGreaterThan(45 * MILLIS);

    trio.machine(A).pause();
    trio.machine(B).pause();
    trio.world.runFor(SECONDS);
    Heard alone = prove(C, READER, 3);
    assertThat(alone.fresh).isEmpty();
    assertThat(alone.tookNanos).isLessThan(45 * MILLIS);
  }

  @Test
  void aNodesCopysetsStartTogetherUnlessOneHasNoPeer() {
    NodeId e = new NodeId("e");
    trio =
        Trio.of(List.of(new Copyset(List.of(A, B, C), LOW), new Copyset(List.of(A, D, e), HIGH)));
    trio.machine(D).pauseFor(20 * MILLIS);
    trio.machine(e).pause();
    assertThat(prove(A, READER, 1).fresh).containsExactly(ALL);

    trio.machine(D).pause();
    assertThat(prove(A, READER, 2).fresh).containsExactly(LOW);
  }

  private Heard prove(NodeId node, long reader, long read) {
    var heard = new Heard();
    var evidence = new Evidence.ByPeer(Long.MAX_VALUE, reader, read);
    onLoop(node, () -> trio.replica(node).prove(ALL, evidence, PATIENCE_NANOS, heard));
    trio.await("a verdict", () -> heard.open.isEmpty());
    return heard;
  }

  private void onLoop(NodeId node, Runnable task) {
    trio.machine(node).boot().loop().execute(task);
  }
}
