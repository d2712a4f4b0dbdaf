package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;
import static quillstone.consensus.LiveCluster.eventually;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.control.Controllers.MarksRead;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.transport.fault.Fault;

class LeadershipTest {
  private LiveCluster cluster;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = new LiveCluster(root).startAll();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void everyNodeReadsWhatWasCommitted() {
    long revision = cluster.change();

    for (NodeId node : CONTROLLERS) {
      assertThat(cluster.revisionReadBy(node)).isEqualTo(revision);
    }
    assertThat(cluster.front().state().members()).hasSize(4);
  }

  @Test
  void aLeaderThatIsCutOffIsReplacedAndReadsNothingStale() {
    NodeId old = cluster.leader();
    cluster.isolate(old);

    long revision = cluster.change();

    assertThat(cluster.leader()).isNotEqualTo(old);
    assertThatThrownBy(cluster.node(old).client.read(TimeUnit.MILLISECONDS.toNanos(300))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    cluster.heal();
    assertThat(cluster.revisionReadBy(old)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void marksAreReadWhileALostLeadersLastEntryIsUndecided() {
    NodeId old = cluster.leader();
    List<NodeId> followers = cluster.followers();
    cluster.change();
    Group group = cluster.front().state().groups().list().getFirst();
    var end = LogPosition.START;
    var mark = new Mark(group.shards(), old, followers.get(0), end, followers.get(1), end);
    var command =
        new ShardCommand.AddMarks(List.of(new ShardCommand.MarkInView(group.view(), mark)));
    // The followers get the entry, and their answers are lost. Nor can they elect a leader.
    long before = cluster.node(old).standing().bound();
    cluster.drop(
        (from, to) ->
            followers.contains(from)
                && CONTROLLERS.contains(to)
                && cluster.node(from).consensus.entryAt(before + 1) != null);
    var _ = cluster.front().submit(command, LiveCluster.PATIENCE_NANOS);
    eventually(
        "they hold it",
        () -> followers.stream().allMatch(id -> cluster.node(id).standing().bound() > before));
    cluster.drop(
        (from, to) -> from.equals(old) || (CONTROLLERS.contains(from) && CONTROLLERS.contains(to)));

    MarksRead read = cluster.front().readMarks(LiveCluster.PATIENCE_NANOS).join();

    assertThat(read.unapplied()).containsExactly(mark);
    assertThatThrownBy(cluster.front().read(TimeUnit.MILLISECONDS.toNanos(300))::join)
        .hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void aLeaderThatCanSendButNotHearIsReplaced() {
    NodeId old = cluster.leader();
    cluster.drop((_, to) -> to.equals(old));

    cluster.change();

    assertThat(cluster.leader()).isNotEqualTo(old);
  }

  @Test
  void aLeaderOnAStalledDiskHandsOver() {
    NodeId old = cluster.leader();
    cluster.node(old).faults.add(new Fault.DiskStall(), 120_000);

    long revision = cluster.change();

    assertThat(cluster.leader()).isNotEqualTo(old);
    assertThat(cluster.revisionReadBy(old)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void nothingIsCommittedWhileBothFollowersDisksAreStalled() {
    cluster.followers().forEach(id -> cluster.node(id).faults.add(new Fault.DiskStall(), 120_000));

    assertThatThrownBy(cluster.change(TimeUnit.SECONDS.toNanos(1))::join)
        .hasCauseInstanceOf(TimeoutException.class);

    CONTROLLERS.forEach(id -> cluster.node(id).faults.clear());
    assertThat(cluster.change()).isGreaterThan(1);
  }

  @Test
  void aNodeCutOffFromTheLeaderAloneStillCommitsAndReads() {
    NodeId leader = cluster.leader();
    cluster.drop(
        (from, to) ->
            (from.equals(leader) && to.equals(COORDINATOR))
                || (from.equals(COORDINATOR) && to.equals(leader)));

    long revision = cluster.change();

    assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void commandsGetThroughALossyNetwork() {
    cluster.drop((_, _) -> ThreadLocalRandom.current().nextInt(10) == 0);

    for (int i = 0; i < 20; i++) {
      long revision = cluster.change();
      assertThat(cluster.revisionReadBy(CONTROLLERS.get(i % 3))).isGreaterThanOrEqualTo(revision);
    }
    cluster.heal();
    eventually("all are alive", () -> cluster.waits().stream().noneMatch(w -> w.contains("away")));
  }
}
