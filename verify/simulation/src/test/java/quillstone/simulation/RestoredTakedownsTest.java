package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** Y restores a takedown into "copy", while X puts its id to "real", of the same lineage. */
class RestoredTakedownsTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);

  private final Script script = new Script();

  @BeforeEach
  void joinBoth() {
    for (String name : List.of("real", "copy")) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      script.world.await(service(X).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    script.world.await(service(X).join(List.of(entry("real").id(), entry("copy").id()), TERMS));
    script.world.runFor(SECONDS);
  }

  @Test
  void nothingVouchesForAPutBetweenTheCheckAndTheTakedown() {
    Fabric.Rule noTakedown = stallTheRestore();
    CompletableFuture<List<Outcome>> restored = restore();
    script.world.runFor(SECONDS / 2);

    assertThat(put(ID)).isInstanceOf(Outcome.Unknown.class);
    assertThat(read()).isInstanceOf(Outcome.Refused.class);
    assertThat(put("another")).isInstanceOf(Outcome.Written.class);
    noTakedown.lift();
    assertThat(script.world.await(restored)).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(actionInReal()).isEqualTo(Action.TAKEDOWN);
    assertThat(service(Y).catalog().joins()).isEmpty();
  }

  @Test
  void aPutWhoseAnswerOutlastsTheHoldIsNotAcknowledged() {
    Fabric.Rule noTakedown = stallTheRestore();
    CompletableFuture<List<Outcome>> restored = restore();
    script.world.runFor(SECONDS / 2);
    Fabric.Rule noReplies = script.fabric.hold(Script.any(Reply.Stored.class).and(Script.to(X)));
    CompletableFuture<List<Outcome>> put = real().write(List.of(script.put()), 9 * SECONDS);
    script.world.runFor(SECONDS / 10);
    noTakedown.lift();
    script.world.await(restored);
    noReplies.lift();

    assertThat(script.world.await(put).getFirst()).isNotInstanceOf(Outcome.Written.class);
  }

  @Test
  void aPutJustBeforeTheHoldHasTheTakedownRefused() {
    Fabric.Rule noHold =
        script.fabric.drop(sent -> MessageKind.payload(sent).toString().contains("HoldIds"));
    CompletableFuture<List<Outcome>> restored = restore();
    script.world.runFor(SECONDS / 2);
    assertThat(put(ID)).isInstanceOf(Outcome.Written.class);
    noHold.lift();
    script.await(restored::isDone);

    assertThat(restored.exceptionNow()).hasMessageContaining("--copy-of real");
    assertThat(service(Y).catalog().joins()).isEmpty();
    script.world.runFor(SECONDS);
    assertThat(actionInReal()).isEqualTo(Action.PUT);
  }

  @Test
  void theHoldOfADeadCoordinatorLapses() {
    Fabric.Rule noTakedown = stallTheRestore();
    var _ = restore();
    script.world.runFor(SECONDS / 2);
    script.crash(Y);
    noTakedown.lift();
    script.world.runFor(20 * SECONDS);

    assertThat(service(X).catalog().joins()).isEmpty();
    assertThat(put(ID)).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void aCoordinatorThatWasCutOffWritesNothingOnceItsHoldHasLapsed() {
    Fabric.Rule noTakedown = stallTheRestore();
    CompletableFuture<List<Outcome>> restored = restore();
    script.world.runFor(SECONDS / 2);
    Fabric.Rule noNews = script.fabric.drop(Script.sentBy(Y).and(Script.to(K)));
    script.world.runFor(15 * SECONDS);
    assertThat(put(ID)).isInstanceOf(Outcome.Written.class);
    noNews.lift();
    noTakedown.lift();
    script.await(restored::isDone);
    script.world.runFor(10 * SECONDS);

    assertThat(actionInReal()).isEqualTo(Action.PUT);
  }

  @Test
  @KnownBug("a-restores-stranded-takedown-outlives-its-hold")
  void aTakedownThatAnAbsentReplicaAloneHasRemovesNoLaterPut() {
    NodeId holder =
        script.cluster.groups().stream()
            .filter(group -> group.shards().contains(entry("copy").id()))
            .findFirst()
            .orElseThrow()
            .members()
            .getFirst();
    Fabric.Rule noCopies = script.fabric.drop(Script.any(Request.Fetch.class));
    Fabric.Rule noStores =
        script.fabric.drop(Script.any(Request.Store.class).and(Script.to(holder).negate()));
    var _ = restore();
    script.world.runFor(SECONDS / 2);
    script.crash(Y);
    script.crash(holder);
    noCopies.lift();
    noStores.lift();
    script.world.runFor(20 * SECONDS);
    boolean acknowledged = put(ID) instanceof Outcome.Written;
    script.cluster.start(holder);
    script.world.runFor(20 * SECONDS);

    assertThat(actionInReal() == Action.PUT).isEqualTo(acknowledged);
  }

  @Test
  void aTakedownThatTheLineageHasNeedsNoHold() {
    script.world.await(real().write(List.of(script.takedown()), SECONDS));

    assertThat(script.world.await(restore())).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(service(Y).catalog().releases()).isZero();
  }

  private Fabric.Rule stallTheRestore() {
    return script.fabric.drop(Script.any(Request.Store.class).and(Script.sentBy(Y)));
  }

  private CompletableFuture<List<Outcome>> restore() {
    CollectionEntry copy = entry("copy");
    return service(Y)
        .joins()
        .sparingRelatives(service(Y).documentsOf(copy), copy, _ -> true)
        .write(List.of(script.takedown()), WriteTerms.within(20 * SECONDS));
  }

  private Outcome put(String id) {
    var put = new Write(Action.PUT, id, 0, script.put().body());
    return script.world.await(real().write(List.of(put), SECONDS)).getFirst();
  }

  private Outcome read() {
    return script.world.await(real().get(List.of(ID), SECONDS)).getFirst();
  }

  private Action actionInReal() {
    return ((Outcome.Found) read()).change().action();
  }

  private Documents real() {
    return service(X).documentsOf(entry("real"));
  }

  private CollectionEntry entry(String name) {
    return service(X).catalog().named(name);
  }

  private CollectionService service(NodeId coordinator) {
    return script.cluster.node(coordinator).front().collections();
  }
}
