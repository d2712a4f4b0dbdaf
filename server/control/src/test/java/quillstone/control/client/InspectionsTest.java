package quillstone.control.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.ControlSettings;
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
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/**
 * Health is free of problems only on every controller's own word, and an override needs a
 * majority's.
 */
class InspectionsTest {
  private static final List<NodeId> CONTROLLERS = List.of(node(1), node(2), node(3));

  private final World world = new World(1);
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
                    new Reply.Inspection(((Request.Inspect) asked).number(), status, 1, false)));
  }
}
