package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.state.CollectionCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Documents;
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
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.world.Fabric;

/** The alias "current" moves from the index "old" to "new" while writes are unfinished. */
class AliasMoveTakedownsTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);

  private final Script script = new Script();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aTakedownThatOneReplicaAloneHasIsFinishedFirst(int replica) {
    createBoth();
    script.world.await(service(Y).join(List.of(entry("old").id(), entry("new").id()), TERMS));
    script.world.runFor(SECONDS);
    assertThat(write("old", script.put())).isInstanceOf(Outcome.Written.class);
    assertThat(write("new", script.put())).isInstanceOf(Outcome.Written.class);
    NodeId holder =
        script.cluster.node(Y).control().state().groups().list().stream()
            .filter(group -> group.shards().contains(entry("old").id()))
            .findFirst()
            .orElseThrow()
            .members()
            .get(replica);
    Fabric.Rule noCopies = script.fabric.drop(Script.any(Request.Fetch.class));
    Fabric.Rule noStores =
        script.fabric.drop(Script.any(Request.Store.class).and(Script.to(holder).negate()));
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Unknown.class);
    noCopies.lift();
    noStores.lift();

    assertThat(script.world.await(move())).isTrue();
    assertThat(isLiveIn("new")).isFalse();
  }

  @Test
  void aPutThatOverlapsTheJoinIsRefusedOrKept() {
    createBoth();
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    var held = new AtomicInteger();
    Fabric.Rule noJoin =
        script.fabric.drop(
            sent ->
                MessageKind.payload(sent).toString().contains("JoinAsSeen")
                    && held.incrementAndGet() > 0);
    CompletableFuture<Boolean> move = move();
    script.await(() -> held.get() > 0);
    boolean acknowledged = write("new", script.put()) instanceof Outcome.Written;
    noJoin.lift();
    script.await(move::isDone);

    assertThat(isLiveIn("new")).as("the put's document is served").isEqualTo(acknowledged);
  }

  @Test
  void aPutBetweenTheJoinAndItsSettlementIsRefusedOrKept() {
    createBoth();
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    Fabric.Rule noCopies =
        script.fabric.drop(Script.any(Request.Store.class).and(Script.sentBy(Y)));
    CompletableFuture<Boolean> move = move();
    script.await(() -> entry("old").lineage() == entry("new").lineage());
    script.world.runFor(SECONDS / 2);
    boolean acknowledged = write("new", script.put()) instanceof Outcome.Written;
    noCopies.lift();

    assertThat(script.world.await(move)).isTrue();
    assertThat(isLiveIn("new")).isEqualTo(acknowledged);
    assertThat(service(Y).catalog().joins()).isEmpty();
  }

  @Test
  void theJoinOfADeadCoordinatorLapsesAndCannotBeMadeLate() {
    createBoth();
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    List<Integer> ids = List.of(entry("old").id(), entry("new").id());
    var late = new CollectionCommand.JoinAsSeen(ids, service(Y).catalog().revisionsOf(ids));
    Fabric.Rule noJoin = drop("JoinAsSeen");
    var _ = move();
    script.await(() -> !service(X).catalog().joins().isEmpty());
    script.crash(Y);
    noJoin.lift();
    script.world.runFor(11 * SECONDS);

    var documents = service(X).documentsOf(service(X).catalog().named("new"));
    assertThat(script.world.await(documents.write(List.of(script.put()), SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    CompletableFuture<?> join = service(X).give(late, Requester.INSIDE);
    script.await(join::isDone);
    assertThat(join.exceptionNow()).hasMessage(CollectionCommand.OVERTAKEN);
  }

  @Test
  void noReadShowsAPutThatTheJoinWillTakeDown() {
    createBoth();
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    Fabric.Rule noJoin = drop("JoinAsSeen");
    CompletableFuture<Boolean> move = move();
    script.world.runFor(SECONDS / 2);
    assertThat(write("new", script.put(5))).isInstanceOf(Outcome.Unknown.class);
    Outcome conflict = write("new", script.put(4));
    Outcome read =
        script
            .world
            .await(service(X).documentsOf(entry("new")).get(List.of(ID), SECONDS))
            .getFirst();
    noJoin.lift();

    assertThat(script.world.await(move)).isTrue();
    assertThat(List.of(read, conflict))
        .allMatch(
            each ->
                each instanceof Outcome.Refused no && no.reason() == Outcome.Reason.NO_MAJORITY);
  }

  @Test
  void aRefusedJoinHoldsNoPutBack() {
    createBoth();
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    assertThat(write("new", script.put())).isInstanceOf(Outcome.Written.class);
    CompletableFuture<Boolean> move = move();
    script.await(move::isDone);

    assertThat(move.exceptionNow()).isInstanceOf(IllegalArgumentException.class);
    assertThat(service(Y).catalog().joins()).isEmpty();
  }

  @Test
  void aMoveThatIsRejectedAfterItsJoinSaysSo() {
    createBoth();
    Fabric.Rule noJoin = drop("JoinAsSeen");
    List<Alias.Action> actions =
        List.of(
            new Alias.Remove(entry("old").id(), "current"),
            new Alias.Add(entry("new").id(), "current", "", null),
            new Alias.Add(entry("new").id(), "taken", "", null));
    CompletableFuture<Boolean> move = service(Y).changeAliases(actions, false, TERMS);
    var spec = new CollectionSpec("taken", 1, Mapping.DEFAULT);
    script.world.await(service(X).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    noJoin.lift();
    script.await(move::isDone);

    assertThat(entry("new").lineage()).isEqualTo(entry("old").lineage());
    assertThat(move.exceptionNow()).hasMessageContaining("the lineages are joined");
  }

  @Test
  void twoNamesOfAnEndedLineageJoinTheIndicesThatGetThemInOneRequest() {
    createBoth();
    var spec = new CollectionSpec("other", 1, Mapping.DEFAULT);
    script.world.await(service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    script.world.await(service(Y).delete(List.of(entry("old").id()), false, TERMS));
    List<Alias.Action> actions =
        List.of(
            new Alias.Add(entry("new").id(), "current", "", null),
            new Alias.Add(entry("other").id(), "old", "", null));
    script.world.await(service(Y).changeAliases(actions, false, TERMS));
    script.world.runFor(SECONDS);
    assertThat(write("new", script.put())).isInstanceOf(Outcome.Written.class);
    assertThat(write("other", script.takedown())).isInstanceOf(Outcome.Written.class);

    assertThat(isLiveIn("new")).isFalse();
  }

  /** The takedown begins so long after the move, whose command waits for it if that is odd. */
  @ParameterizedTest
  @MethodSource("delays")
  void aMoveToTwoLineagesAndATakedownNeverBothSucceed(int millis) {
    createBoth();
    race(new Alias.Remove(entry("old").id(), "current"), "current", millis);
  }

  @ParameterizedTest
  @MethodSource("delays")
  void norIfTheNameWasTheIndexsOwn(int millis) {
    createBoth();
    var unnamed = new Alias.Remove(entry("old").id(), "current");
    script.world.await(service(Y).changeAliases(List.of(unnamed), false, TERMS));
    race(new Alias.RemoveIndex(entry("old").id()), "old", millis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTakedownThatAnAnswerShowsDuringSuchAMoveEndsIt(boolean byRead) {
    createBoth();
    var parting = new CollectionCommand.BeginJoin(1, List.of(List.of(entry("old").id())));
    script.world.await(service(X).give(parting, Requester.INSIDE));
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    assertThat(service(X).catalog().joins()).hasSize(1);
    Documents old = service(X).documentsOf(entry("old"), CollectionService.Entrance.CLIENT);

    script.world.await(
        byRead ? old.get(List.of(ID), SECONDS) : old.write(List.of(script.put()), SECONDS));

    assertThat(service(X).catalog().joins()).isEmpty();
  }

  private void race(Alias.Action leaving, String name, int millis) {
    var spec = new CollectionSpec("other", 1, Mapping.DEFAULT);
    script.world.await(service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    script.world.runFor(SECONDS);
    Documents old = service(X).documentsOf(entry("old"), CollectionService.Entrance.CLIENT);
    List<Alias.Action> actions =
        List.of(
            leaving,
            new Alias.Add(entry("new").id(), name, "", null),
            new Alias.Add(entry("other").id(), name, "", null));
    Fabric.Rule late =
        script.fabric.hold(sent -> MessageKind.payload(sent).toString().contains("Rename"));
    CompletableFuture<Boolean> move = service(Y).changeAliases(actions, false, TERMS);
    script.world.runFor(millis * MILLIS);
    var takedown = old.write(List.of(script.takedown()), 5 * SECONDS);
    script.world.runFor(millis % 2 * 300L * MILLIS);
    late.lift();
    script.await(() -> move.isDone() && takedown.isDone());

    assertThat(takedown.join().getFirst() instanceof Outcome.Written)
        .as("the takedown is acknowledged")
        .matches(acknowledged -> !acknowledged || move.isCompletedExceptionally());
    assertThat(millis % 2 == 0 || takedown.join().getFirst() instanceof Outcome.Written).isTrue();
    script.world.runFor(SECONDS);
    assertThat(service(Y).catalog().joins()).isEmpty();
  }

  static IntStream delays() {
    return IntStream.of(0, 1, 2, 3, 4, 5, 8, 9, 20, 21, 100, 101);
  }

  private Fabric.Rule drop(String command) {
    return script.fabric.drop(sent -> MessageKind.payload(sent).toString().contains(command));
  }

  private void createBoth() {
    for (String name : List.of("old", "new")) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      script.world.await(service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    var name = new Alias.Add(entry("old").id(), "current", "", null);
    script.world.await(service(Y).changeAliases(List.of(name), false, TERMS));
    script.world.runFor(SECONDS);
  }

  private CompletableFuture<Boolean> move() {
    return service(Y)
        .changeAliases(
            List.of(
                new Alias.Remove(entry("old").id(), "current"),
                new Alias.Add(entry("new").id(), "current", "", null)),
            false,
            TERMS);
  }

  private Outcome write(String name, Write write) {
    return script
        .world
        .await(service(X).documentsOf(entry(name)).write(List.of(write), SECONDS / 10))
        .getFirst();
  }

  private boolean isLiveIn(String name) {
    var read = service(Y).documentsOf(entry(name)).get(List.of(ID), SECONDS);
    return ((Outcome.Found) script.world.await(read).getFirst()).change().head().live();
  }

  private CollectionEntry entry(String name) {
    return service(Y).catalog().named(name);
  }

  private CollectionService service(NodeId coordinator) {
    return script.cluster.node(coordinator).front().collections();
  }
}
