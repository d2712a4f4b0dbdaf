package quillstone.control.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.node;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.status.ClusterStatus;
import quillstone.control.status.PackedStatus;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

/** Health is free of problems only on every controller's own word. */
class InspectionsTest {
  private static final List<NodeId> CONTROLLERS = List.of(node(1), node(2), node(3));

  private final World world = new World(1);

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

    ClusterStatus status = inspect((asker, result) -> asker.beginWithLeader(result, 5 * SECONDS));

    assertThat(status.leader()).isEqualTo(node(1));
    assertThat(status.waits()).containsExactly("as n1 sees it");
  }

  @Test
  void anOverrideDoesNotGoByTheFollowersAlone() {
    List.of(2, 3).forEach(controller -> answer(controller, node(1)));

    assertThat(inspect((asker, result) -> asker.beginWithLeader(result, 5 * SECONDS)).leader())
        .isNull();
  }

  private List<HealthProblem> health() {
    answer(1, node(1));
    answer(2, node(1));
    return inspect((asker, result) -> asker.beginOrShare(result, SECONDS)).problems();
  }

  private ClusterStatus inspect(BiConsumer<Inspections, CompletableFuture<ClusterStatus>> begin) {
    Boot boot = world.machine(node(0)).start();
    var link = new Link(boot.loop(), boot.network(), CONTROLLERS);
    var inspections = new Inspections(boot.loop(), link, 100 * MILLIS);
    boot.network()
        .listen(
            Reply.PROTOCOL,
            boot.loop(),
            (from, reply) -> inspections.answered(from, (Reply.Inspection) reply));
    var result = new CompletableFuture<ClusterStatus>();
    boot.loop().execute(() -> begin.accept(inspections, result));
    return world.await(result);
  }

  private void answer(int controller, @Nullable NodeId leader, String... waits) {
    Boot boot = world.machine(node(controller)).start();
    var status = PackedStatus.of(new ClusterStatus(leader, List.of(), List.of(waits), List.of()));
    var replies = boot.network().port(Reply.PROTOCOL);
    boot.network()
        .listen(
            Request.PROTOCOL,
            boot.loop(),
            (from, asked) ->
                replies.send(
                    from, new Reply.Inspection(((Request.Inspect) asked).number(), status, 1)));
  }
}
