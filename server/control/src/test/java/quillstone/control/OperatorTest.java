package quillstone.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.ClusterState;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.freshness.LogPosition;
import quillstone.testkit.world.Fabric.Envelope;

/** An operator's command takes effect once, in its turn, and lasts. */
class OperatorTest extends SoloCluster {
  private final List<Envelope> sent = new ArrayList<>();
  private Operator operator;

  @BeforeEach
  void create() {
    found(4, 12);
    serveAll(4);
    operator = new Operator(client(0));
    world
        .fabric()
        .watch(
            envelope -> {
              if (envelope.message() instanceof Request.Submit) {
                sent.add(envelope);
              }
            });
  }

  @Test
  void anOldSettingDoesNotReplaceALaterOneEvenAfterASnapshot() {
    world.await(set("old"));
    List<Envelope> old = List.copyOf(sent);
    for (int i = 0; i < 100; i++) {
      world.await(set("new " + i));
    }
    log.reloadFromSnapshot();

    deliver(old);

    assertThat(read().settings()).containsEntry("name", "new 99");
  }

  @Test
  void aCommandThatTimedOutDoesNotFollowALaterOne() {
    var lost = world.fabric().drop(envelope -> envelope.message() instanceof Request.Submit);
    CompletableFuture<Void> timedOut = set("old");
    world.runFor(6 * SECOND);
    assertThat(timedOut).isCompletedExceptionally();
    lost.lift();
    List<Envelope> old = List.copyOf(sent);
    world.await(set("new"));

    deliver(old);

    assertThat(read().settings()).containsEntry("name", "new");
  }

  @Test
  void neitherAnOldDrainNorAnOldCancelUndoesTheOther() {
    world.await(operator.drain(node(4), true));
    List<Envelope> drain = List.copyOf(sent);
    sent.clear();
    world.await(operator.drain(node(4), false));
    List<Envelope> cancel = List.copyOf(sent);

    deliver(drain);
    assertThat(draining()).isEmpty();
    world.await(operator.drain(node(4), true));
    deliver(cancel);
    assertThat(draining()).containsExactly(node(4));
  }

  @Test
  void aMoveCountsUntilThePlannerHasFoundThatNoneFollows() {
    world.await(operator.drain(node(4), true));
    world.runFor(5 * SECOND);
    ShardSet held = read().groups().shardsByNode().get(node(4));
    assertThat(status(0).nodes().getLast().leaving()).isEqualTo(held);

    read().groups().list().stream().filter(Group::moving).forEach(this::finishMove);

    assertThat(read().groups().list()).noneMatch(Group::moving);
    assertThat(status(0).nodes().getLast().leaving()).isEqualTo(held);
    world.runFor(SECOND);
    assertThat(status(0).nodes()).allMatch(node -> node.leaving() == null);
  }

  private void finishMove(Group group) {
    NodeId target = requireNonNull(group.move()).to();
    long boot =
        read().groups().list().stream()
            .map(each -> each.seatOf(target))
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow()
            .boot();
    var seat = new ShardCommand.TakeSeat(target, boot, group.view(), group.shards());
    long view = world.await(client(0).submit(seat, SECOND)).state().groups().revision();
    var done = new ShardCommand.Recovered(target, view, group.shards(), LogPosition.START);
    world.await(client(0).submit(done, SECOND));
  }

  @Test
  void aDrainThatWasRefusedStaysRefused() {
    world.await(operator.drain(node(4), true));
    sent.clear();
    var refused = operator.drain(node(3), true);
    world.runFor(SECOND);
    assertThat(refused).isCompletedExceptionally();
    world.await(start(member(5, 2, Role.DATA)).joined());

    deliver(List.copyOf(sent));

    assertThat(draining()).containsExactly(node(4));
  }

  @Test
  void aNodeThatWakesAfterTheOperatorHasLeftGivesNoCommand() {
    NodeId survivor = loseTwoOfAGroup().members().getFirst();
    var gone =
        new Requester() {
          @Override
          public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
            return CompletableFuture.completedFuture(false);
          }

          @Override
          public void onHangUp(Runnable listener) {}
        };
    Operator late = operator.onBehalfOf(gone);

    List<CompletableFuture<?>> results =
        List.of(
            late.configure(Map.of("name", "old"), List.of()),
            late.drain(node(4), true),
            late.trust(survivor),
            late.declareWiped(node(9)),
            client(0).acceptLoss(gone, 5 * SECOND));
    world.runFor(3 * SECOND);

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(sent).isEmpty();
    assertThat(log.lossesAccepted()).isZero();
  }

  @Test
  void commandsThatAreGivenTogetherAllTakeEffect() {
    var all = new ArrayList<CompletableFuture<Void>>();
    for (int i = 0; i < 50; i++) {
      all.add(operator.configure(Map.of("name " + i, "set"), List.of()));
    }
    all.forEach(world::await);

    assertThat(read().settings()).hasSize(50);
  }

  @Test
  void anOverrideWhoseAnswerWasLostStillNamesItsShards() {
    Group group = loseTwoOfAGroup();
    var lost =
        world
            .fabric()
            .drop(envelope -> envelope.message() instanceof Reply.Outcome && sent.size() == 1);

    ShardSet trusted = world.await(operator.trust(group.members().getFirst()));

    assertThat(lost.count()).isPositive();
    assertThat(trusted.containsAll(group.shards())).isTrue();
  }

  @Test
  void anOverrideThatArrivesInALaterFaultIsVoid() {
    Group group = loseTwoOfAGroup();
    var lost = world.fabric().drop(envelope -> envelope.message() instanceof Request.Submit);
    var timedOut = operator.trust(group.members().getFirst());
    world.runFor(6 * SECOND);
    assertThat(timedOut).isCompletedExceptionally();
    lost.lift();
    List<Envelope> old = List.copyOf(sent);
    serveAll(4);
    loseTwoOfAGroup();

    deliver(old);

    assertThat(old).isNotEmpty();
    assertThat(read().groups().list()).noneMatch(Group::overridden);
  }

  @Test
  void aLossIsAcceptedOnlyByAControllerThatHearsOfItAtTheTime() {
    var paused = world.fabric().hold(envelope -> envelope.message() instanceof Request.AcceptLoss);
    var _ = client(0).acceptLoss(Requester.INSIDE, 5 * SECOND);
    world.runFor(30 * SECOND);
    paused.lift();
    world.runFor(SECOND);
    assertThat(paused.count()).isPositive();
    assertThat(log.lossesAccepted()).isZero();

    world.await(client(0).acceptLoss(Requester.INSIDE, 5 * SECOND));

    assertThat(log.lossesAccepted()).isOne();
  }

  @Test
  void aDrainedNodeThatHasLeftTheListComesBackDrained() {
    retire();

    world.await(start(member(4, 1, Role.DATA)).joined());
    world.runFor(10 * SECOND);

    assertThat(draining()).containsExactly(node(4));
    assertThat(read().groups().list()).noneMatch(group -> group.concerns(node(4)));
  }

  @Test
  void theNameOfADrainedNodeWhoseDiskIsWipedIsFreeAgain() {
    retire();
    world.await(operator.declareWiped(node(4)));
    world.machine(node(4)).drive().wipe();

    world.await(start(member(4, 1, Role.DATA)).joined());

    assertThat(draining()).isEmpty();
  }

  @Test
  void theWordOnOneOfANodesDisksNeverEndsTheWaitForTheOther() {
    submit(new ShardCommand.Purged(node(4), ShardSet.EMPTY, 0, /* folder= */ 77));
    retire();
    assertThatThrownBy(() -> world.await(operator.declareWiped(node(4))))
        .hasMessageContainingAll("--absent", "--replaced");

    for (int times = 0; times < 2; times++) {
      world.await(operator.declareWiped(node(4), Operator.WipedDisk.ABSENT));
      assertThat(read().formerHolders().byNode()).isEmpty();
      assertThat(read().formerHolders().replacedByNode()).containsOnlyKeys(node(4));
    }
  }

  @Test
  void norDoesTheWordOnAReplacedFolderIfItIsRepeated() {
    submit(new ShardCommand.Purged(node(4), ShardSet.EMPTY, 0, /* folder= */ 77));
    retire();

    for (int times = 0; times < 2; times++) {
      world.await(operator.declareWiped(node(4), Operator.WipedDisk.REPLACED));
      assertThat(read().formerHolders().replacedByNode()).isEmpty();
      assertThat(read().formerHolders().byNode()).containsOnlyKeys(node(4));
    }
  }

  @Test
  void aNodeThatFindsFilesWithoutTheDataRoleIsAFormerHolderAgain() {
    retire();
    ShardSet purged = world.await(operator.declareWiped(node(4)));
    ControlClient returned = start(member(4, 1, Role.RELAY));
    world.await(returned.joined());
    assertThat(read().formerHolders().shardsOf(node(4)).isEmpty()).isTrue();

    returned.reportLeftovers();
    world.runFor(SECOND);

    assertThat(purged.isEmpty()).isFalse();
    assertThat(returned.state().formerHolders().shardsOf(node(4))).isEqualTo(purged);
  }

  /** Drains the fourth node while it is away, and plays the others' part until it is forgotten. */
  private void retire() {
    world.machine(node(4)).crash();
    world.await(operator.drain(node(4), true));
    for (int second = 0; second < 30; second++) {
      world.runFor(SECOND);
      for (Group group : read().groups().list()) {
        if (group.move() != null) {
          NodeId to = group.move().to();
          long boot = bootOf(to);
          submit(new ShardCommand.TakeSeat(to, boot, group.view(), group.shards()));
        } else if (group.leaving() != null) {
          NodeId to = group.leaving().successor();
          submit(new ShardCommand.Recovered(to, group.view(), group.shards(), LogPosition.START));
        }
      }
    }
    assertThat(read().members()).noneMatch(member -> member.id().equals(node(4)));
  }

  private long bootOf(NodeId node) {
    return read().groups().list().stream()
        .filter(group -> group.seatOf(node) != null)
        .mapToLong(group -> group.seatOf(node).boot())
        .max()
        .orElseThrow();
  }

  private Group loseTwoOfAGroup() {
    for (int seat = 1; seat <= 2; seat++) {
      Group group = read().groups().list().getFirst();
      submit(new ShardCommand.Lost(group.members().get(seat), group.view(), group.shards()));
    }
    sent.clear();
    return read().groups().list().getFirst();
  }

  private void submit(ShardCommand command) {
    world.await(client(0).submit(command, SECOND));
  }

  private CompletableFuture<Void> set(String value) {
    return operator.configure(Map.of("name", value), List.of());
  }

  private void deliver(List<Envelope> old) {
    old.forEach(world.fabric()::carry);
    world.runFor(SECOND);
  }

  private ClusterState read() {
    return world.await(client(0).read(SECOND));
  }

  private List<NodeId> draining() {
    return status(0).nodes().stream()
        .filter(NodeStatus::draining)
        .map(node -> node.member().id())
        .toList();
  }
}
