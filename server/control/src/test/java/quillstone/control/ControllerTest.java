package quillstone.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import quillstone.control.Controllers.Receipt;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.control.wire.Reply;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;

class ControllerTest extends SoloCluster {
  @Test
  void theClusterIsCreatedOnceEnoughDataNodesAreUp() {
    startController(6, 12);
    dataNodes(5, 3).forEach(this::start);
    world.runFor(3 * SECOND);
    assertThat(client(1).joined()).isNotDone();
    assertThat(status(1).waits()).singleElement().asString().contains("6 data nodes", "5 are");

    start(member(6, 3, Role.DATA));

    assertThat(world.await(client(1).joined()).shardMap().copysets()).hasSize(2);
  }

  @Test
  void everyNodeLearnsANewAddress() {
    found(6, 12);
    var moved = new Member(node(2), "r2", List.of(Role.DATA), "elsewhere:7", "");
    var seen = new ArrayList<Member>();
    client(1).watch(world.machine(node(1)).boot().loop(), state -> seen.addAll(state.members()));

    world.machine(node(2)).crash();
    world.await(start(moved).joined());
    world.runFor(SECOND);

    assertThat(seen).contains(moved);
  }

  @Test
  void aDiskFromAnotherClusterIsRefused() {
    found(3, 12);
    world.machine(CONTROLLER).crash();
    dataNodes(3, 3).forEach(member -> world.machine(member.id()).crash());
    world.machine(FRONT.id()).crash();
    startController(3, 12);
    for (int number = 4; number <= 6; number++) {
      start(member(number, number, Role.DATA));
    }
    world.await(client(4).joined());

    var joined = start(member(1, 1, Role.DATA)).joined();
    world.runFor(SECOND);

    assertThatThrownBy(joined::join).hasMessageContaining("belongs to cluster");
    assertThat(status(4).nodes()).hasSize(3);
  }

  @Test
  void theFeatureVersionRisesWithTheLastNodeAndNeverFalls() {
    int old = FeatureVersion.LATEST;
    int next = old + 1;
    found(3, 12);
    world.machine(node(3)).crash();
    for (Member member : List.of(FRONT, member(1, 1, Role.DATA), member(2, 2, Role.DATA))) {
      restartAt(member, next);
    }
    assertThat(client(1).state().featureVersion()).as("n3 is away").isEqualTo(old);
    assertThat(restartAt(member(2, 2, Role.DATA), old).joined()).as("a way back").isCompleted();
    restartAt(member(2, 2, Role.DATA), next);

    world.await(start(speaking(member(3, 3, Role.DATA), next)).joined());
    world.runFor(SECOND);

    assertThat(clients.values()).allMatch(client -> client.state().featureVersion() == next);
    assertThatThrownBy(restartAt(member(2, 2, Role.DATA), old).joined()::join)
        .hasMessageContaining("n2 speaks feature version " + old);
    // One that was proposed before the last node's.
    var late = new Command.Register(member(4, 1, Role.DATA));
    Receipt receipt = world.await(client(0).order(late, SECOND));
    assertThat(receipt.outcome()).isInstanceOf(ShardOutcome.Rejected.class);
    assertThat(receipt.state().featureVersion()).isEqualTo(next);
  }

  @Test
  void anOlderBuildThatAFollowerLetInStopsOnceItHearsAnObjection() {
    found(3, 12);
    var replies = world.machine(CONTROLLER).boot().network().port(Reply.PROTOCOL);

    replies.send(FRONT.id(), new Reply.Outdated(FRONT.featureVersion() - 1, "an earlier process"));
    world.runFor(SECOND);
    replies.send(FRONT.id(), new Reply.Outdated(FRONT.featureVersion(), "upgrade it"));

    assertThatThrownBy(() -> world.runFor(SECOND)).hasStackTraceContaining("upgrade it");
  }

  @Test
  void anOlderBuildIsNotLetInWhileTheControllerReplaysItsLog() {
    found(3, 12);
    byte[] beforeUpgrade = log.snapshot();
    long entriesBefore = log.entries();
    var members = new ArrayList<>(dataNodes(3, 3));
    members.add(FRONT);
    members.forEach(member -> restartAt(member, FeatureVersion.LATEST + 1));
    long entriesOfUpgrade = log.entries() - entriesBefore;
    members.forEach(member -> world.machine(member.id()).crash());
    world.machine(CONTROLLER).crash();
    startController(3, 12);
    world.runFor(SECOND);
    log.restore(beforeUpgrade, entriesBefore);
    log.setUnapplied(entriesOfUpgrade);

    world.machine(FRONT.id()).drive().wipe();
    var joined = start(FRONT).joined();
    world.runFor(SECOND);

    assertThat(joined.state()).as("its join").isNotEqualTo(Future.State.SUCCESS);
  }

  @Test
  void aNodeThatNamesOtherControllersIsRefusedAndNotListed() {
    found(3, 12);

    var joined =
        start(member(4, 1, Role.CONTROLLER), List.of(CONTROLLER, node(4), node(5))).joined();
    world.runFor(SECOND);

    assertThat(joined).isCompletedExceptionally();
    assertThatThrownBy(joined::join).hasMessageContaining("the cluster's are [c]");
    assertThat(status(0).nodes()).noneMatch(node -> node.member().id().equals(node(4)));
  }

  @Test
  void aNodeThatNamesOtherControllersDoesNotHelpToCreateTheCluster() {
    startController(3, 12);
    dataNodes(2, 3).forEach(this::start);
    start(member(3, 3, Role.DATA, Role.CONTROLLER), List.of(CONTROLLER, node(3), node(4)));
    world.runFor(3 * SECOND);

    assertThat(client(1).joined()).isNotDone();
    assertThat(status(1).waits()).anyMatch(wait -> wait.startsWith("n3 was given the controllers"));
  }

  @Test
  void aStoredLedgerThatListsAnOutsiderAsAControllerIsCorrected() {
    found(3, 12);
    var outsider = new Command.Register(member(4, 1, Role.COORDINATOR, Role.CONTROLLER));
    world.await(client(0).order(outsider, SECOND));
    world.runFor(SECOND);

    assertThat(client(0).state().members()).contains(member(4, 1, Role.COORDINATOR));
  }

  @Test
  void everyNodeLearnsOfAnothersProblemWhileItLasts() {
    found(3, 12);
    var problems = new ArrayList<>(List.of(HealthProblem.red("the disk is full")));
    client(2).reportProblemsFrom(() -> problems);
    world.runFor(SECOND);
    assertThat(status(0).problems()).containsExactly(HealthProblem.red("n2: the disk is full"));

    problems.clear();
    world.runFor(SECOND);

    assertThat(status(0).problems()).isEmpty();
  }

  @Test
  void aLeaderThatKnowsOfNoClusterTurnsNobodyAway() {
    found(3, 12);
    world.machine(CONTROLLER).crash();

    startController(3, 12);
    world.runFor(3 * SECOND);

    assertThat(status(1).waits()).anyMatch(wait -> wait.contains("restore their folders"));
    assertThat(status(1).nodes()).isEmpty();
  }

  @Test
  void aControllerThatIsReplayingItsLogDoesNotSayThatTheClusterIsLost() {
    found(3, 12);
    world.machine(CONTROLLER).crash();

    startController(3, 12);
    log.setUnapplied(100);
    world.runFor(3 * SECOND);

    assertThat(status(1).waits()).containsExactly("controller c is still reading its log");
  }

  @Test
  void aControllerThatHasJustReadItsLogAllowsNoOverrideUntilTheNodesHaveHadTimeToSpeak() {
    found(3, 12);
    serveAll(3);
    byte[] stored = log.snapshot();
    long entries = log.entries();
    world.machine(CONTROLLER).crash();
    startController(3, 12);
    world.runFor(3 * SECOND);
    var slow = List.of(world.fabric().isolate(node(1)), world.fabric().isolate(node(2)));

    log.restore(stored, entries);
    world.runFor(SECOND);

    assertThat(status(0).waits())
        .containsExactly("controller c has just started, and has yet to hear from [n1, n2]");
    var refused = new Operator(client(0)).trust(node(3));
    world.runFor(SECOND / 2);
    assertThat(client(0).state().groups().list()).allMatch(group -> group.servingCount() == 3);
    assertThat(refused).isCompletedExceptionally();
    world.runFor(2 * SECOND);
    assertThat(status(0).waits()).anyMatch(wait -> wait.contains("override trust"));
    slow.forEach(cut -> cut.lift());
    world.runFor(2 * SECOND);
    assertThat(status(0).waits()).isEmpty();
  }

  @Test
  void aStartingNodeIsNotHandedTheStateOfAnEraThatHasEnded() {
    found(3, 12);
    clients.keySet().forEach(node -> world.machine(node).crash());
    log.enterNextEra();
    dataNodes(3, 3).forEach(this::start);

    var joined = start(FRONT).joined();
    world.runFor(3 * SECOND);
    assertThat(joined).isNotDone();
    world.machine(CONTROLLER).boot().loop().execute(() -> log.propose(new byte[0]));

    assertThat(world.await(joined).position().era()).isEqualTo(1);
  }

  @Test
  void noReplicaPassesForServingJustAfterAnAcceptedLoss() {
    found(3, 12);
    serveAll(3);
    world.runFor(SECOND);
    assertThat(status(0).servedBy(3).size()).isEqualTo(12);
    clients.keySet().forEach(node -> world.machine(node).crash());
    log.enterNextEra();
    world.machine(CONTROLLER).boot().loop().execute(() -> log.propose(new byte[0]));
    dataNodes(3, 3).forEach(this::start);

    world.await(start(FRONT).joined());

    assertThat(status(0).servedBy(1)).isEqualTo(ShardSet.EMPTY);
  }

  @Test
  void aReadSeesACommandWhoseNewsWasLost() {
    found(6, 12);
    world.fabric().drop(envelope -> envelope.message() instanceof Reply.Update);

    long revision = world.await(boot(1)).state().groups().revision();

    assertThat(client(0).state().groups().revision()).isLessThan(revision);
    assertThat(world.await(client(0).read(SECOND)).groups().revision()).isEqualTo(revision);
  }

  @Test
  void aLateAnswerToAnEarlierReadDoesNotServeALaterOne() {
    found(6, 12);
    var late = world.fabric().hold(envelope -> envelope.message() instanceof Reply.Reading);
    var earlier = client(0).read(SECOND / 100);
    world.runUntil(earlier::isDone, SECOND);
    world.fabric().cut(FRONT.id(), CONTROLLER);
    world.fabric().drop(envelope -> envelope.message() instanceof Reply.Update);
    world.await(boot(1));

    var later = client(0).read(SECOND);
    late.lift();
    world.runUntil(later::isDone, 2 * SECOND);

    assertThat(late.count()).isPositive();
    assertThatThrownBy(later::join).hasCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void commandsSurviveLossAndShareEntries() {
    found(30, 100);
    world.fabric().setLoss(0.2);
    world.fabric().setDuplication(0.2);
    long before = log.entries();

    var receipts = new ArrayList<CompletableFuture<Receipt>>();
    for (int i = 0; i < 600; i++) {
      var report = new ShardCommand.Report(node(1), LogPosition.START);
      receipts.add(client(i % 30 + 1).submit(report, 60 * SECOND));
    }
    receipts.forEach(world::await);

    assertThat(log.entries() - before).isLessThan(60);
  }

  @Test
  void aRestartedNodeDoesNotCountAsServingOnItsOldWord() {
    found(3, 12);
    serveAll(3);
    assertThat(status(0).servedBy(3).size()).isEqualTo(12);

    world.machine(node(1)).crash();
    world.await(start(member(1, 1, Role.DATA)).joined());

    assertThat(status(0).servedBy(3).isEmpty()).isTrue();
    assertThat(status(0).servedBy(2).size()).isEqualTo(12);
  }

  @Test
  void repairBeginsWhenANodeHasStayedAwayAndNotWhenTheControllerHas() {
    found(6, 12);
    serveAll(6);
    world.machine(node(1)).crash();
    world.machine(CONTROLLER).pauseFor(60 * SECOND);
    world.runFor(70 * SECOND);
    assertThat(client(0).state().groups().list()).noneMatch(Group::moving);

    world.runFor(15 * SECOND);

    assertThat(client(4).state().groups().list().getFirst().move())
        .isEqualTo(new Group.Move(node(1), node(4)));
  }

  @Test
  void trustingANodeOverridesOnlyItsShardsThatHaveNoMajority() {
    found(6, 12);
    serveAll(6);
    List.of(1, 2, 4).forEach(number -> world.machine(node(number)).crash());
    world.runFor(3 * SECOND);
    var operator = new Operator(client(0));
    assertThat(status(0).waits()).singleElement().asString().contains("0-5", "override trust");

    assertThat(world.await(operator.trust(node(5))).isEmpty()).isTrue();
    assertThat(world.await(operator.trust(node(3))).toString()).isEqualTo("0-5");
    assertThat(status(0).waits())
        .singleElement()
        .asString()
        .contains("start or drain")
        .doesNotContain("override trust");
  }

  @Test
  void afterAnAcceptedLossANodeKeepsCopiesThatNoGroupGivesIt() {
    found(6, 12);
    submit(new ShardCommand.Predates(node(4), ShardSet.EMPTY));
    clients.keySet().forEach(node -> world.machine(node).crash());
    log.enterNextEra();
    world.machine(CONTROLLER).boot().loop().execute(() -> log.propose(new byte[0]));
    dataNodes(6, 3).forEach(this::start);
    world.await(start(FRONT).joined());

    submit(new ShardCommand.Predates(node(4), ShardSet.of(0)));

    assertThat(client(0).state().groups().leftOutAt(node(4))).isEqualTo(ShardSet.of(0));
  }

  @Test
  void theStatusSaysWhatWipingADiskWouldLose() {
    found(6, 12);
    serveAll(6);
    world.machine(node(1)).crash();
    world.runFor(90 * SECOND);
    Group group = client(0).state().groups().list().getFirst();
    long boot = requireNonNull(client(0).state().groups().list().getLast().seatOf(node(4))).boot();
    submit(new ShardCommand.TakeSeat(node(4), boot, group.view(), group.shards()));
    long view = client(0).state().groups().list().getFirst().view();
    submit(new ShardCommand.Recovered(node(4), view, group.shards(), LogPosition.START));
    String warning = "an override may have left out writes that only it has";
    assertThat(adviceOnWiping()).as("it is older than the record").contains(warning);

    submit(new ShardCommand.Predates(node(1), group.shards()));
    assertThat(adviceOnWiping()).as("it is left out").contains(warning);

    view = client(0).state().groups().list().getFirst().view();
    submit(new ShardCommand.Pooled(node(1), view, group.shards()));
    assertThat(adviceOnWiping()).doesNotContain(warning);
  }

  @Test
  void trafficGrowsNoFasterThanTheNodes() {
    long small = new ControllerTest().bytesPerNodeWhileAllRestart(30);
    long large = new ControllerTest().bytesPerNodeWhileAllRestart(300);

    assertThat(large).isLessThan(small * 3 / 2);
  }

  private void submit(ShardCommand command) {
    world.await(client(0).submit(command, SECOND));
  }

  private String adviceOnWiping() {
    return status(0).waits().stream().filter(w -> w.contains("wiped n1")).findAny().orElseThrow();
  }

  private long bytesPerNodeWhileAllRestart(int nodes) {
    found(nodes, nodes * 2);
    var bytes = new AtomicLong();
    world
        .fabric()
        .watch(
            envelope -> {
              if (envelope.message() instanceof Reply reply) {
                bytes.addAndGet(Reply.PROTOCOL.codec().encode(reply).length);
              }
            });
    for (int number = 1; number <= nodes; number++) {
      var _ = boot(number);
      world.runFor(3 * SECOND / nodes);
    }
    return bytes.get() / nodes;
  }
}
