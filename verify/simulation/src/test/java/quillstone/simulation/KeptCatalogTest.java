package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.B;
import static quillstone.simulation.Script.C;
import static quillstone.simulation.Script.D;
import static quillstone.simulation.Script.E;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.any;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.control.Operator;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.Ledger;
import quillstone.control.wire.KeepMessage;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.client.Client;

/** What the data nodes give back to controllers that have gone on from an old copy. */
class KeptCatalogTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(10 * SECONDS, Requester.INSIDE);

  private final Script script = new Script();
  private final int copy = script.cluster.register().length();

  @Test
  void anIndexOutlivesTwoLossesFromOneCopyWithItsLatestWrites() {
    CollectionEntry first = create("first");
    Write early = put(first);
    lose();
    CollectionEntry second = create("second");
    Write late = put(second);

    lose();

    assertThat(second.shards().intersects(first.shards())).isFalse();
    assertThat(bodyIn("first")).isEqualTo(early.body());
    assertThat(bodyIn("second")).isEqualTo(late.body());
  }

  @Test
  void aRestoreAndTheSettingsStayAsTheyWere() {
    var spec = new CollectionSpec("restored", 1, Mapping.DEFAULT);
    script.world.await(service().create(spec, new CollectionAdmin.Purpose(true, ""), TERMS));
    script.world.await(
        new Operator(script.cluster.node(X).control()).configure(Map.of("a", "b"), List.of()));

    lose();

    assertThat(ledger().restorationOf(ledger().catalog().named("restored").id()).running())
        .isTrue();
    assertThat(ledger().settings()).containsExactly(Map.entry("a", "b"));
  }

  @Test
  void aNodeThatWasDrainedIsGivenNoReplicaAgain() {
    script.world.await(new Operator(script.cluster.node(X).control()).drain(C, true));

    lose();

    assertThat(ledger().roster().get(C).draining()).isTrue();
  }

  @Test
  void lostNodesCanBeDrainedAfterAnOverrideThoughNoShardHasTwoReplicas() {
    script.acknowledge(script.put());
    List.of(B, C).forEach(script.cluster::destroy);
    script.world.runFor(3 * SECONDS);
    var operator = new Operator(script.cluster.node(X).control());
    script.world.await(operator.trust(A));

    script.world.await(operator.drain(B, true));
    script.world.await(operator.drain(C, true));

    script.await(() -> script.serves(D) && script.serves(E));
    script.acknowledge(script.put());
  }

  @Test
  void aNodeThatAShardHadMovedToIsLeftOutUntilItStarts() {
    script.cluster.destroy(E);
    script.beginMove(C, D);
    script.await(() -> script.serves(D) && !script.group().concerns(C));
    script.acknowledgeWithout(A, script.put());
    script.world.runFor(SECONDS);
    Runnable returnOfD = script.cluster.keepAway(D);

    script.cluster.acceptLoss(copy);
    script.fabric.heal();
    script.await(() -> script.serves(A) && script.serves(B));
    script.world.runFor(5 * SECONDS);

    assertThat(script.group().members()).containsExactly(A, B, D);
    assertThat(script.group().leftOut()).contains(D);
    returnOfD.run();
    script.await(() -> script.group().leftOut().isEmpty());
  }

  @Test
  void soIsANodeThatALostOverrideHadLeftOut() {
    script.world.runFor(SECONDS);
    script.crash(A);
    script.acknowledge(script.put());
    var _ = script.cluster.keepAway(C);
    script.restartEmpty(B);
    script.restart(A);
    script.world.runFor(SECONDS);
    int afterRestarts = script.cluster.register().length();
    var trust = new ShardCommand.Trust(Script.SHARD, A, 0, true);
    script.world.await(script.cluster.node(X).control().submit(trust, SECONDS));
    script.await(() -> script.serves(A) && script.serves(B));
    script.world.runFor(SECONDS);

    script.cluster.acceptLoss(afterRestarts);
    script.await(() -> !Client.all(script.cluster).isEmpty());

    assertThat(script.group().leftOut()).contains(C);
  }

  @Test
  void aChangeIsNotAcknowledgedUntilTwoReplicasHaveStoredIt() {
    var unheard =
        script.fabric.drop(any(KeepMessage.Kept.class).and(sent -> !sent.from().equals(A)));
    CompletableFuture<Boolean> told = keepTemplate();
    script.world.runFor(2 * SECONDS);
    assertThat(told).isNotDone();

    unheard.lift();

    assertThat(script.world.await(told)).isTrue();
  }

  @Test
  void nobodyJoinsWhileOnlyANodeThatIsAwayMayKnowOfAChange() {
    Runnable returnOfB = leaveATemplateOnBAlone();
    assertThat(Client.all(script.cluster)).isEmpty();
    assertThat(script.world.await(script.cluster.node(K).control().status(SECONDS)).waits())
        .anyMatch(wait -> wait.contains("[b]") && wait.contains("--without"));

    returnOfB.run();

    script.await(() -> !Client.all(script.cluster).isEmpty());
    assertThat(ledger().catalog().templates()).containsKey("filings");
  }

  @Test
  void unlessTheOperatorNamesThatNodeAsLost() {
    var _ = leaveATemplateOnBAlone();
    assertThat(acceptLossWithout()).isFalse();
    assertThat(acceptLossWithout(A)).isFalse();
    script.world.runFor(5 * SECONDS);
    assertThat(Client.all(script.cluster)).isEmpty();

    assertThat(acceptLossWithout(B)).isTrue();

    script.await(() -> !Client.all(script.cluster).isEmpty());
  }

  /** C has missed it, and A has lost its disk. Gives the return of B, after the loss. */
  private Runnable leaveATemplateOnBAlone() {
    List.of(D, E).forEach(script.cluster::destroy);
    Runnable cure = script.cluster.isolate(C);
    script.world.await(keepTemplate());
    Runnable returnOfB = script.cluster.keepAway(B);
    script.crash(A);
    script.drive(A).wipe();
    script.cluster.acceptLoss(copy);
    cure.run();
    script.cluster.start(A);
    script.world.runFor(10 * SECONDS);
    return returnOfB;
  }

  private boolean acceptLossWithout(NodeId... nodes) {
    return script.world.await(
        script.cluster.node(K).control().acceptLoss(Requester.INSIDE, 0, List.of(nodes), SECONDS));
  }

  private CompletableFuture<Boolean> keepTemplate() {
    return service().keepTemplate("filings", "{}", _ -> {}, TERMS);
  }

  private void lose() {
    script.cluster.acceptLoss(copy);
    script.world.runFor(SECONDS);
    script.healAndRecover();
  }

  private CollectionEntry create(String name) {
    var spec = new CollectionSpec(name, 3, Mapping.DEFAULT);
    script.world.await(service().create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    script.healAndRecover();
    return service().catalog().named(name);
  }

  private Write put(CollectionEntry collection) {
    Write write = script.put();
    assertThat(script.world.await(service().documentsOf(collection).write(List.of(write), SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    return write;
  }

  private byte[] bodyIn(String name) {
    CollectionEntry collection = service().catalog().named(name);
    assertThat(collection).as(name).isNotNull();
    var outcomes = service().documentsOf(collection).get(List.of(Script.ID), SECONDS);
    return ((Outcome.Found) script.world.await(outcomes).getFirst()).change().body();
  }

  private CollectionService service() {
    return script.cluster.node(X).front().collections();
  }

  private Ledger ledger() {
    return script.cluster.register().ledger();
  }
}
