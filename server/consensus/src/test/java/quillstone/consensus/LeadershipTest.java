package quillstone.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.control.Controllers.MarksRead;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.transport.fault.Fault;

class LeadershipTest {
  private static final int SETUPS = 20;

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
    Groups before = cluster.front().read(LiveCluster.PATIENCE_NANOS).join().groups();
    Group group = before.list().getFirst();
    var end = LogPosition.START;
    var mark =
        new Mark(
            group.shards(), CONTROLLERS.get(0), CONTROLLERS.get(1), end, CONTROLLERS.get(2), end);
    // A command may be applied twice, so this is one whose second time changes nothing.
    var command =
        new ShardCommand.AddMarks(List.of(new ShardCommand.MarkInView(group.view(), mark)));

    Groups committed =
        cluster.front().submit(command, LiveCluster.PATIENCE_NANOS).join().state().groups();

    assertThat(committed).isNotEqualTo(before);
    for (NodeId node : CONTROLLERS) {
      assertThat(cluster.node(node).client.read(LiveCluster.PATIENCE_NANOS).join().groups())
          .isEqualTo(committed);
    }
    assertThat(cluster.front().state().members()).hasSize(4);
  }

  @Test
  void aLeaderThatIsCutOffIsReplacedAndReadsNothingStale() {
    NodeId old = cluster.pinLeader();
    cluster.isolate(old);

    long revision = changeUnderTheSuccessorOf(old);

    assertThatThrownBy(cluster.node(old).client.read(TimeUnit.MILLISECONDS.toNanos(300))::join)
        .hasCauseInstanceOf(TimeoutException.class);
    cluster.heal();
    assertThat(cluster.revisionReadBy(old)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void marksAreReadWhileALostLeadersLastEntryIsUndecided(@TempDir Path spare) {
    Optional<Mark> mark = leaveAMarkUndecided();
    for (int i = 0; mark.isEmpty() && i < SETUPS; i++) {
      cluster.close();
      start(spare.resolve("cluster-" + i));
      mark = leaveAMarkUndecided();
    }
    assertThat(mark).as("both followers came to hold the entry").isPresent();

    MarksRead read = cluster.front().readMarks(LiveCluster.PATIENCE_NANOS).join();

    assertThat(read.unapplied()).containsExactly(mark.orElseThrow());
    assertThatThrownBy(cluster.front().read(TimeUnit.MILLISECONDS.toNanos(300))::join)
        .hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void aLeaderThatCanSendButNotHearIsReplaced() {
    NodeId old = cluster.pinLeader();
    cluster.drop((_, to) -> to.equals(old));

    changeUnderTheSuccessorOf(old);
  }

  @Test
  void ratisTakesAFollowersOwnHandOverForTheLeaders() throws IOException {
    NodeId old = cluster.pinLeader();
    NodeId heir = LiveCluster.allBut(old).getFirst();
    cluster.change();
    Standing before = cluster.node(heir).standing();
    LiveCluster.Node caller = cluster.node(COORDINATOR);
    try (var calls = new Calls(caller, caller.wire, () -> 0)) {
      byte[] request = CallGate.handOver(old, heir, new Position(before.term(), before.bound()));
      calls.call(heir, Calls.Method.START_ELECTION, request, () -> {});
    }

    // No request for a vote gets through, so only a forced election can raise the term.
    eventually("it stands", () -> cluster.node(heir).standing().term() > before.term());
  }

  @Test
  void aLeaderOnAStalledDiskHandsOver() {
    NodeId old = cluster.pinLeader();
    cluster.node(old).faults.add(new Fault.DiskStall(), 120_000);

    long revision = changeUnderTheSuccessorOf(old);

    assertThat(cluster.revisionReadBy(old)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void nothingIsCommittedWhileBothFollowersDisksAreStalled() {
    LiveCluster.allBut(cluster.pinLeader())
        .forEach(id -> cluster.node(id).faults.add(new Fault.DiskStall(), 120_000));
    cluster.letStand(_ -> true);

    assertThatThrownBy(cluster.change(TimeUnit.SECONDS.toNanos(1))::join)
        .hasCauseInstanceOf(TimeoutException.class);

    CONTROLLERS.forEach(id -> cluster.node(id).faults.clear());
    assertThat(cluster.change()).isGreaterThan(1);
  }

  @Test
  void aNodeCutOffFromTheLeaderAloneStillCommitsAndReads() {
    NodeId leader = cluster.pinLeader();
    cluster.drop(
        (from, to) ->
            (from.equals(leader) && to.equals(COORDINATOR))
                || (from.equals(COORDINATOR) && to.equals(leader)));

    long revision = cluster.change();

    assertThat(cluster.revisionReadBy(COORDINATOR)).isGreaterThanOrEqualTo(revision);
  }

  @Test
  void commandsGetThroughALossyNetwork() {
    // Each link has dice of its own, so that the order of the threads does not change its losses.
    var dice = new ConcurrentHashMap<String, Random>();
    cluster.drop(
        (from, to) ->
            dice.computeIfAbsent(from + " " + to, link -> new Random(link.hashCode())).nextInt(10)
                == 0);

    for (int i = 0; i < 20; i++) {
      long revision = cluster.change();
      assertThat(cluster.revisionReadBy(CONTROLLERS.get(i % 3))).isGreaterThanOrEqualTo(revision);
    }
    cluster.heal();
    eventually("all are alive", () -> cluster.waits().stream().noneMatch(w -> w.contains("away")));
  }

  /** Lets the others stand, commits a change, and returns its revision. */
  private long changeUnderTheSuccessorOf(NodeId old) {
    long term = cluster.node(old).standing().term();
    cluster.letStand(_ -> true);
    long revision = cluster.change();
    assertThat(LiveCluster.allBut(old))
        .as("an election came before the commit")
        .anyMatch(id -> cluster.node(id).standing().term() > term);
    assertThat(cluster.leader()).isNotEqualTo(old);
    return revision;
  }

  /** Empty if the machine stalled the leader, and it stepped down before it had sent the entry. */
  private Optional<Mark> leaveAMarkUndecided() {
    NodeId old = cluster.pinLeader();
    List<NodeId> followers = LiveCluster.allBut(old);
    cluster.change();
    Group group = cluster.front().state().groups().list().getFirst();
    var end = LogPosition.START;
    var mark = new Mark(group.shards(), old, followers.get(0), end, followers.get(1), end);
    var command =
        new ShardCommand.AddMarks(List.of(new ShardCommand.MarkInView(group.view(), mark)));
    // The followers get the entry, and their answers are lost. Nor can anyone be elected.
    cluster.letStand(_ -> false);
    Standing before = cluster.node(old).standing();
    if (before.rank() != Standing.Rank.LEADER) {
      return Optional.empty();
    }
    cluster.drop(
        (from, to) ->
            followers.contains(from)
                && CONTROLLERS.contains(to)
                && cluster.node(from).consensus.entryAt(before.bound() + 1) != null);
    var _ = cluster.front().submit(command, LiveCluster.PATIENCE_NANOS);
    BooleanSupplier held =
        () ->
            followers.stream().allMatch(id -> cluster.node(id).standing().bound() > before.bound());
    eventually(
        "they hold it, or never will",
        () -> held.getAsBoolean() || cluster.node(old).standing().rank() != Standing.Rank.LEADER);
    cluster.drop(
        (from, to) -> from.equals(old) || (CONTROLLERS.contains(from) && CONTROLLERS.contains(to)));
    return held.getAsBoolean() ? Optional.of(mark) : Optional.empty();
  }
}
