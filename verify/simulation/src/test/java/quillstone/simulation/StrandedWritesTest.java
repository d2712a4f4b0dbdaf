package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Documents;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** A write that got 500 is on one replica alone, and that is away while something is decided. */
class StrandedWritesTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);

  enum Absence {
    CRASH,
    PAUSE,
    CUT,
    /** It answers, but the write still waits for its disk. */
    STALLED_DISK
  }

  private final Script script = new Script();

  StrandedWritesTest() {
    for (String name : List.of("old", "new")) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      script.world.await(service().create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    var name = new Alias.Add(entry("old").id(), "current", "", null);
    script.world.await(service().changeAliases(List.of(name), false, TERMS));
    // A move that evens out the nodes would take a stranded write away with its replica.
    script.world.runFor(30 * SECONDS);
  }

  static Stream<Arguments> absences() {
    return Stream.of(Absence.values())
        .flatMap(how -> IntStream.range(0, 3).mapToObj(replica -> Arguments.of(how, replica)));
  }

  @ParameterizedTest
  @MethodSource("absences")
  void aJoinSparesADocumentFromATakedownOfTheOldIndex(Absence how, int replica) {
    spareDocument("new", "old", how, replica);
  }

  @ParameterizedTest
  @MethodSource("absences")
  void aJoinSparesADocumentFromATakedownOfAnEmptyNewIndex(Absence how, int replica) {
    spareDocument("old", "new", how, replica);
  }

  private void spareDocument(String served, String other, Absence how, int replica) {
    assertThat(write(served, script.put())).isInstanceOf(Outcome.Written.class);
    NodeId holder = replicasOf(other).get(replica);
    strand(other, script.takedown(), holder, how);

    CompletableFuture<Boolean> move = move();
    script.world.runUntil(move::isDone, 60 * SECONDS);
    bringBack(holder);

    assertThat(isLiveIn(other)).isFalse();
    assertThat(isLiveIn(served)).isTrue();
    assertThat(move.exceptionNow()).hasMessageContaining("[" + holder + "]");
  }

  @Test
  void aJoinWaitsForNoReplicaWhoseTakedownsCouldRemoveNothing() {
    script.crash(replicasOf("old").getFirst());

    assertThat(script.world.await(move())).isTrue();
  }

  /** Every other decision reads the documents after just this. */
  @ParameterizedTest
  @MethodSource("absences")
  void noPutComesToLightOnceAllReplicasAreHeard(Absence how, int replica) {
    NodeId holder = replicasOf("old").get(replica);
    strand("old", script.put(), holder, how);
    var _ = script.world.await(service().shut(List.of(entry("old").id()), false, TERMS));

    Levelling away = script.world.await(own("old").levelAll(2 * SECONDS));
    bringBack(holder);

    assertThat(away.complete()).isFalse();
    assertThat(away.absent()).containsExactly(holder);
    assertThat(script.world.await(own("old").levelAll(2 * SECONDS)).complete()).isTrue();
    script.crash(holder);
    assertThat(isLiveIn("old")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void noPutThatGot500IsStoredAfterTheHearingOfARollover(long external) {
    Fabric.Rule slow = script.fabric.hold(Script.any(Request.Store.class).and(Script.sentBy(X)));
    var put = begin(script.put(external), slow);
    rollOver();
    assertThat(entry("old").awaitsHearing()).isFalse();
    assertThat(script.world.await(put)).isInstanceOf(Outcome.Unknown.class);

    slow.lift();
    script.world.runFor(5 * SECONDS);

    assertThat(isLiveIn("old")).isFalse();
  }

  @Test
  void aPutThatARolloverOnlyInterruptsIsAcknowledged() {
    Fabric.Rule slow = script.fabric.hold(Script.any(Request.Store.class).and(Script.sentBy(X)));
    var put = begin(script.put(), slow);
    var _ = service().changeAliases(rollover(), false, TERMS);
    script.world.runFor(SECONDS / 10);
    assertThat(entry("old").awaitsHearing()).isTrue();

    slow.lift();

    assertThat(script.world.await(put)).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void aTakedownThatARolloverOvertakesIsNotAcknowledged() {
    Fabric.Rule slow = script.fabric.hold(Script.any(Request.Store.class).and(Script.sentBy(X)));
    var takedown = begin(script.takedown(), slow);
    rollOver();

    slow.lift();

    assertThat(script.world.await(takedown)).isInstanceOf(Outcome.Unknown.class);
    assertThat(script.world.await(begin(script.takedown(), slow)))
        .isInstanceOf(Outcome.Written.class);
  }

  /** Sends a client's write to the old index, and returns once the rule has met it. */
  private CompletableFuture<Outcome> begin(Write write, Fabric.Rule rule) {
    CollectionService own = script.cluster.node(X).front().collections();
    var outcomes =
        own.documentsOf(entry("old"), CollectionService.Entrance.CLIENT)
            .write(List.of(write), 5 * SECONDS);
    script.await(() -> rule.count() > 0);
    return outcomes.thenApply(List::getFirst);
  }

  private void rollOver() {
    script.world.await(service().changeAliases(rollover(), false, TERMS));
  }

  private List<Alias.Action> rollover() {
    return List.of(new Alias.Add(entry("new").id(), "current", "", true));
  }

  private void strand(String name, Write write, NodeId holder, Absence how) {
    script.drive(holder).setStalled(how == Absence.STALLED_DISK);
    Fabric.Rule noCopies = script.fabric.drop(Script.any(Request.Fetch.class));
    Fabric.Rule noStores =
        script.fabric.drop(Script.any(Request.Store.class).and(Script.to(holder).negate()));
    assertThat(write(name, write)).isInstanceOf(Outcome.Unknown.class);
    switch (how) {
      case CRASH -> script.crash(holder);
      case PAUSE -> script.world.machine(holder).pause();
      case CUT -> script.fabric.isolate(holder);
      case STALLED_DISK -> {}
    }
    noCopies.lift();
    noStores.lift();
  }

  private void bringBack(NodeId holder) {
    script.drive(holder).setStalled(false);
    if (script.world.machine(holder).isPaused()) {
      script.world.machine(holder).resume();
    }
    script.healAndRecover();
    script.world.runFor(5 * SECONDS);
  }

  private CompletableFuture<Boolean> move() {
    return service()
        .changeAliases(
            List.of(
                new Alias.Remove(entry("old").id(), "current"),
                new Alias.Add(entry("new").id(), "current", "", null)),
            false,
            TERMS);
  }

  private List<NodeId> replicasOf(String name) {
    return script.cluster.groups().stream()
        .filter(group -> group.shards().contains(entry(name).id()))
        .findFirst()
        .orElseThrow()
        .members();
  }

  private Outcome write(String name, Write write) {
    Documents documents = script.cluster.node(X).front().collections().documentsOf(entry(name));
    return script.world.await(documents.write(List.of(write), SECONDS / 10)).getFirst();
  }

  private boolean isLiveIn(String name) {
    var read = service().documentsOf(entry(name)).get(List.of(ID), 5 * SECONDS);
    return ((Outcome.Found) script.world.await(read).getFirst()).change().head().live();
  }

  private Documents own(String name) {
    return script.cluster.node(Y).front().own().apply(entry(name));
  }

  private CollectionEntry entry(String name) {
    return service().catalog().named(name);
  }

  private CollectionService service() {
    return script.cluster.node(Y).front().collections();
  }
}
