package quillstone.control.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.ControlSettings;
import quillstone.control.log.Position;
import quillstone.control.log.Prospect;
import quillstone.control.status.Advice;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.ClusterStatus.NodeStatus;
import quillstone.control.status.PackedStatus;
import quillstone.control.status.ReplicaReport;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Requester;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/**
 * Health is free of problems only on every controller's own word, and an override needs a
 * majority's.
 */
class InspectionsTest {
  private static final List<NodeId> CONTROLLERS = List.of(node(1), node(2), node(3));
  private static final List<NodeId> WITH_A_RETIRED_ONE =
      List.of(node(1), node(2), node(3), node(4));

  private final World world = new World(1);
  private final Set<NodeId> told = new TreeSet<>();
  private List<NodeId> remembered = List.of();

  @Test
  void aNodeWithNoStateAsksTheControllersOfItsSettingsBesideThoseThatItRemembers() {
    remembered = List.of(node(4), node(5), node(6));
    answer(1, null, "n1 waits");

    assertThat(waits()).containsExactly("n1 waits");
  }

  @Test
  void aControllerThatDoesNotVoteIsReportedThoughItAnswersLate() {
    answer(3, null, "n3 does not vote");
    world.machine(node(3)).pauseFor(300 * MILLIS);

    assertThat(health()).containsExactly(HealthProblem.yellow("n3 does not vote"));
  }

  @Test
  void aLossIsAlsoAcceptedAtARetiredControllerWhoseLogTheOthersGoBy() {
    List.of(1, 2, 3, 4).forEach(controller -> awaitLoss(controller, WITH_A_RETIRED_ONE));

    assertThat(acceptLoss()).isCompletedWithValue(true);
    assertThat(told).containsExactlyElementsOf(WITH_A_RETIRED_ONE);
  }

  @Test
  void butNotWhileTheyDisagreeOnTheVoters() {
    awaitLoss(1, CONTROLLERS);
    List.of(2, 3, 4).forEach(controller -> awaitLoss(controller, WITH_A_RETIRED_ONE));

    assertThat(acceptLoss()).isCompletedExceptionally();
    assertThat(told).containsExactlyElementsOf(CONTROLLERS);
  }

  @Test
  void theOrderFailsAndNamesTheHolderOfTheBestLogIfItDoesNotReachIt() {
    List.of(1, 2, 3).forEach(controller -> awaitLoss(controller, WITH_A_RETIRED_ONE));

    assertThat(acceptLoss().exceptionNow()).hasMessageContaining("[n4] did not take the order");
  }

  @Test
  void aLateAnswerIsNoProblemInItself() {
    answer(3, node(1));
    world.machine(node(3)).pauseFor(300 * MILLIS);

    assertThat(health()).isEmpty();
  }

  @Test
  void silenceIsAProblem() {
    assertThat(health()).singleElement().asString().contains("n3 does not answer");
  }

  @Test
  void anOverrideWaitsForALateLeader() {
    List.of(1, 2, 3)
        .forEach(controller -> answer(controller, node(1), "as n" + controller + " sees it"));
    world.machine(node(1)).pauseFor(300 * MILLIS);

    ClusterStatus status = grounds().status();

    assertThat(status.leader()).isEqualTo(node(1));
    assertThat(status.waits()).containsExactly("as n1 sees it");
  }

  @Test
  void anOverrideDoesNotGoByTheFollowersAlone() {
    List.of(2, 3).forEach(controller -> answer(controller, node(1)));

    assertThat(grounds().status().leader()).isNull();
  }

  @Test
  void nothingIsAdvisedOrAllowedAgainstANodeThatAFollowerHears() {
    sees(1, 9_000);
    sees(2, 9_000);
    sees(3, 0);

    assertThat(grounds().absences().doubtAbout(List.of(node(7))))
        .get()
        .asString()
        .contains("n3 hears n7");
    assertThat(waits())
        .singleElement()
        .asString()
        .startsWith("n7 is away; but")
        .doesNotContain("override");
  }

  @Test
  void norOnTheLeadersWordAlone() {
    sees(1, 9_000);
    answer(2, null, "n2 has just started");

    assertThat(grounds().absences().doubtAbout(List.of(node(7))))
        .get()
        .asString()
        .contains("no majority");
    assertThat(waits())
        .anyMatch(wait -> wait.startsWith("n7 is away"))
        .noneMatch(wait -> wait.contains("override"));
  }

  @Test
  void aFollowerThatIsAboutToNoticeADeathAgrees() {
    sees(1, 2_000);
    sees(2, 1_750);

    assertThat(grounds().absences().doubtAbout(List.of(node(7)))).isEmpty();
    assertThat(waits()).containsExactly("n7 is away: override");
  }

  /** The controller follows n1, and has not heard from n7 for so long. */
  private void sees(int controller, long silentMillis) {
    boolean alive = silentMillis < 2_000;
    var seen =
        new NodeStatus(
            member(7, 1, Role.DATA),
            alive,
            silentMillis,
            false,
            ReplicaReport.NONE,
            null,
            null,
            0,
            false,
            null,
            List.of());
    var advice = new Advice("n7 is away", ": override", List.of(node(7)));
    answer(
        controller,
        PackedStatus.of(
            new ClusterStatus(node(1), List.of(seen), List.of(), List.of()),
            alive ? List.of() : List.of(advice)));
  }

  /** Controller 4 has the best log, and each votes for that once it has been told to. */
  private void awaitLoss(int controller, List<NodeId> voters) {
    var status =
        PackedStatus.of(new ClusterStatus(null, List.of(), List.of(), List.of()), List.of());
    var best = new Position(1, 20);
    Position end = controller == 4 ? best : Position.START;
    Boot boot = world.machine(node(controller)).start();
    var replies = boot.network().port(Reply.PROTOCOL);
    boot.network()
        .listen(
            Request.PROTOCOL,
            boot.loop(),
            (from, asked) -> {
              if (asked instanceof Request.AcceptLoss order) {
                told.add(node(controller));
                var prospect = new Prospect(voters, end, best);
                replies.send(from, new Reply.Inspection(order.number(), status, 1, true, prospect));
              } else if (asked instanceof Request.Inspect look) {
                var prospect = new Prospect(voters, end, null);
                replies.send(from, new Reply.Inspection(look.number(), status, 1, false, prospect));
              }
            });
  }

  private CompletableFuture<Boolean> acceptLoss() {
    var result = new CompletableFuture<Boolean>();
    this.<Boolean>inspect(
        (asker, ended) -> {
          asker.acceptLoss(Requester.INSIDE, 0, List.of(), result, 5 * SECONDS);
          var _ = result.whenComplete((_, _) -> ended.complete(true));
        });
    return result;
  }

  private Inspections.Grounds grounds() {
    return inspect((asker, result) -> asker.beginForOverride(result, 5 * SECONDS));
  }

  private List<String> waits() {
    return this.<ClusterStatus>inspect((asker, result) -> asker.begin(result, SECONDS)).waits();
  }

  private List<HealthProblem> health() {
    answer(1, node(1));
    answer(2, node(1));
    return this.<ClusterStatus>inspect((asker, result) -> asker.beginOrShare(result, SECONDS))
        .problems();
  }

  private <T> T inspect(BiConsumer<Inspections, CompletableFuture<T>> begin) {
    Boot boot = world.machine(node(0)).start();
    var link = new Link(boot.loop(), boot.network(), CONTROLLERS);
    link.remember(remembered);
    var inspections = new Inspections(boot.loop(), link, ControlSettings.DEFAULT);
    boot.network()
        .listen(
            Reply.PROTOCOL,
            boot.loop(),
            (from, reply) -> inspections.answered(from, (Reply.Inspection) reply));
    var result = new CompletableFuture<T>();
    boot.loop().execute(() -> begin.accept(inspections, result));
    T outcome = world.await(result);
    world.machine(node(0)).crash();
    return outcome;
  }

  private void answer(int controller, @Nullable NodeId leader, String... waits) {
    answer(
        controller,
        PackedStatus.of(
            new ClusterStatus(leader, List.of(), List.of(waits), List.of()), List.of()));
  }

  private void answer(int controller, PackedStatus status) {
    Boot boot = world.machine(node(controller)).start();
    var replies = boot.network().port(Reply.PROTOCOL);
    boot.network()
        .listen(
            Request.PROTOCOL,
            boot.loop(),
            (from, asked) ->
                replies.send(
                    from,
                    new Reply.Inspection(
                        ((Request.Inspect) asked).number(), status, 1, false, null)));
  }
}
