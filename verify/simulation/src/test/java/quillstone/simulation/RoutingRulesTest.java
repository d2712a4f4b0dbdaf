package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.OverlappingWritesTest.gist;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.sentBy;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Action;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** The order of a routed index keeps each routing's document from the writes of any other. */
class RoutingRulesTest {
  private final Script s = new Script();

  @ParameterizedTest(name = "a {0} with routing {1}, then a put with {2}")
  @CsvSource({"PUT,a,b", "DELETE,a,b", "PUT,a,", "DELETE,a,", "PUT,,b", "DELETE,,b"})
  void aStrandedNumberStaysBelowALaterPut(
      Action action, @Nullable String first, @Nullable String second) {
    if (first != null) {
      s.route();
    }
    Write numbered = action == Action.PUT ? s.put(7) : new Write(action, ID, 7, new byte[0]);
    s.strandOn(C, numbered.withRouting(first));
    s.fabric.isolate(C);
    if (first == null) {
      s.route();
    }
    s.restart(A);
    s.await(() -> s.serves(A));
    Write later = s.put().withRouting(second);

    s.acknowledge(later);
    s.healAndRecover();

    assertThat(s.get().body()).isEqualTo(later.body());
  }

  @Test
  void soItDoesDuringAnUpgrade() {
    Script upgrading = Script.withRoutings(/* upgrading= */ true);
    upgrading.strandOn(C, new Write(Action.DELETE, ID, 7, new byte[0]).withRouting("a"));
    upgrading.fabric.isolate(C);
    Write later = upgrading.put().withRouting("b");

    boolean acknowledged = upgrading.send(later) instanceof Outcome.Written;
    upgrading.healAndRecover();

    assertThat(upgrading.get().head().live()).as("the put stands").isEqualTo(acknowledged);
  }

  @Test
  void aDeadCoordinatorsNumberHoldsUpAnotherRoutingOnlyBriefly() {
    s.route();
    Fabric.Rule loss = s.fabric.drop(any(Request.Store.class).and(sentBy(X)));
    var _ = s.begin(X, s.put(5).withRouting("a"));
    s.await(() -> loss.count() > 0);
    s.crash(X);

    assertThat(gist(s.world.await(s.begin(Y, s.put().withRouting("b"))))).isEqualTo("was absent");
  }

  /** The put of a is on B alone, and a higher ballot of b's on C alone. */
  @Test
  void aRefusalRestsOnAVersionThatNoStrandedRivalCanReplace() {
    s.route();
    Write first = s.put().withRouting("a");
    s.strandOn(B, first);
    Fabric.Rule notB = s.fabric.drop(sentBy(X).and(to(B)));
    s.strandOn(C, s.put().withRouting("b"));
    notB.lift();
    s.fabric.isolate(C);

    assertThat(gist(s.send(s.put().withRouting("b")))).isEqualTo("VERSION_CONFLICT");
    s.healAndRecover();

    assertThat(s.get().body()).isEqualTo(first.body());
  }

  @Test
  void numbersAreStillChecked() {
    s.acknowledge(s.put(7));
    s.route();
    s.acknowledge(s.delete());

    assertThat(gist(s.send(s.put(7).withRouting("a")))).isEqualTo("VERSION_CONFLICT");
    s.acknowledge(s.put(8).withRouting("a"));
    s.acknowledge(s.put().withRouting("a"));
    assertThat(s.get().version().number()).isEqualTo(8);
  }

  /** The last put of each run has the last word, unless it is refused. */
  @ParameterizedTest
  @CsvSource({
    "pd, VERSION_CONFLICT;was live",
    "pdp, VERSION_CONFLICT;was live;was absent",
    "ppdpd, VERSION_CONFLICT;VERSION_CONFLICT;was live;was absent;was live",
    "dp, was live;was absent",
    "pp, VERSION_CONFLICT;VERSION_CONFLICT"
  })
  void aCallJudgesTheRoutingOfEachWriteOfAnId(String kinds, String answers) {
    s.route();
    s.acknowledge(s.put().withRouting("a"));
    List<Write> run = kinds.chars().mapToObj(kind -> kind == 'p' ? s.put() : s.delete()).toList();

    assertThat(s.world.await(s.client(X).write(run, 2 * SECONDS)))
        .map(OverlappingWritesTest::gist)
        .containsExactly(answers.split(";"));
    assertThat(Arrays.equals(s.get().body(), run.getLast().body())).isEqualTo(!kinds.equals("pp"));
  }

  @Test
  void aHeldUpPutThatOthersHaveBuiltOnIsNotMadeAgain() {
    s.route();
    s.fabric.drop(sentBy(A).and(to(X)));
    Fabric.Rule held = s.fabric.hold(any(Request.Store.class).and(sentBy(X)).and(to(B, C)));
    var slow = begin(s.put().withRouting("a"));
    s.await(() -> held.count() > 0);
    s.fabric.drop(any(Request.Fetch.class));
    s.fabric.drop(sentBy(Y).and(to(C)));
    Write later = s.put().withRouting("a");
    assertThat(gist(s.world.await(s.begin(Y, later)))).isEqualTo("was live");

    held.lift();

    assertThat(gist(s.world.await(slow))).isEqualTo("was absent");
    assertThat(s.get().body()).isEqualTo(later.body());
  }

  @Test
  void aHeldUpPutThatACreationPassedOverFollowsIt() {
    s.route();
    Write put = s.put().withRouting("a");
    Fabric.Rule held = s.fabric.hold(carrying(put));
    var slow = begin(put);
    s.await(() -> held.count() > 0);
    Write creation = s.put().withRouting("a").onCondition(new Condition.Absent());
    assertThat(gist(s.world.await(s.begin(Y, creation)))).isEqualTo("was absent");

    held.lift();

    assertThat(gist(s.world.await(slow))).isEqualTo("was live");
    assertThat(s.get().body()).isEqualTo(put.body());
  }

  @ParameterizedTest(name = "version {0}")
  @ValueSource(longs = {0, 7})
  void aWriteThatIsUnderWayAtTheFirstRoutingIsAcknowledged(long external) {
    Write put = s.put(external);
    Fabric.Rule lost = s.fabric.drop(carrying(put));
    var slow = begin(put);
    s.await(() -> lost.count() > 0);
    s.route();

    lost.lift();

    assertThat(gist(s.world.await(slow))).isEqualTo("was absent");
    assertThat(s.get().body()).isEqualTo(put.body());
  }

  @ParameterizedTest(name = "version {0}")
  @ValueSource(longs = {0, 7})
  void butNotOnceARoutingHasItsId(long external) {
    Write put = s.put(external);
    Fabric.Rule lost = s.fabric.drop(carrying(put));
    var slow = begin(put);
    s.await(() -> lost.count() > 0);
    s.fabric.isolate(X);
    s.route();
    Write routed = s.put().withRouting("a");
    assertThat(gist(s.world.await(s.begin(Y, routed)))).isEqualTo("was absent");

    s.fabric.heal();

    assertThat(s.world.await(slow)).isInstanceOf(Outcome.Unknown.class);
    assertThat(s.get().body()).isEqualTo(routed.body());
  }

  @Test
  void onlyTheFirstRoutingNeedsTheControllers() {
    Fabric.Rule cut = s.fabric.drop(to(K));
    assertThat(gist(s.send(s.put().withRouting("a")))).isEqualTo("NO_MAJORITY");
    cut.lift();
    s.route();
    s.fabric.drop(to(K));

    s.acknowledge(s.put().withRouting("a"));
  }

  private CompletableFuture<Outcome> begin(Write write) {
    return s.client(X).write(List.of(write), 10 * SECONDS).thenApply(List::getFirst);
  }
}
