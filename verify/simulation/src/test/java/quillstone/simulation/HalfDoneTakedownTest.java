package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.document.Receipt;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.http.ApiException;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Requester;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.api.LineageReceipts;
import quillstone.records.lineage.CollectionService;
import quillstone.replication.message.Request;
import quillstone.simulation.fault.MessageKind;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Fabric.Envelope;

/** A takedown has reached the index "old", and not "new", which is of the same lineage. */
class HalfDoneTakedownTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);

  private final Script script = new Script();

  @ParameterizedTest
  @ValueSource(strings = {"get", "receipt", "put", "delete"})
  void noAnswerShowsItUntilEveryMemberHasIt(String request) {
    Fabric.Rule cut = leaveHalfDone();
    assertThat(ask(request))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, no -> assertThat(no.reason()).isEqualTo(Reason.NO_MAJORITY));

    stopSweeps();
    cut.lift();
    assertThat(isServedBy("new")).isTrue();
    assertThat(showsTakedown(ask(request))).isTrue();
    assertThat(isServedBy("new")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatAnOverrideHasLostInOneMemberIsFinishedAgain(boolean erased) {
    create("old", "new");
    script.world.runFor(60 * SECONDS); // Until no replica is left to move.
    List<NodeId> holders = holdersOf("new");
    NodeId stale = holders.stream().filter(holdersOf("old")::contains).findFirst().orElseThrow();
    script.world.runFor(SECONDS);
    script.crash(stale);
    var receipt = new Receipt(Instant.EPOCH, "Sealed", "", erased ? Instant.EPOCH : null);
    assertThat(write("old", receipt.takedown(ID))).isInstanceOf(Outcome.Written.class);
    script.world.runFor(5 * SECONDS);
    List<NodeId> lost = holders.stream().filter(node -> !node.equals(stale)).toList();
    lost.forEach(script::crash);
    lost.forEach(node -> script.drive(node).wipe());
    holders.forEach(script.cluster::start);
    script.world.runFor(3 * SECONDS);
    var trust = new ShardCommand.Trust(entry("new").shards(), stale, 0, true);
    var trusted = script.world.await(script.cluster.node(X).control().submit(trust, SECONDS));
    assertThat(trusted.outcome()).isEqualTo(new ShardOutcome.Changed(entry("new").shards()));
    script.world.runFor(20 * SECONDS);

    assertThat(isServedBy("new")).isFalse();
  }

  @Test
  void norDoesAList() {
    Fabric.Rule cut = leaveHalfDone();
    stopSweeps();
    var receipts =
        new LineageReceipts(script.cluster.node(Y).control()::state, service(Y)::documentsOf);
    var version = new Version(true, 0, new Stamp(1, 1, 1));
    var page =
        List.of(new Change(entry("old").spec().keyOf(ID), version, script.takedown().body()));
    var refused = receipts.finish(entry("old"), page);
    script.await(refused::isDone);
    assertThat(refused).isCompletedExceptionally();

    cut.lift();
    script.world.await(receipts.finish(entry("old"), page));
    assertThat(isServedBy("new")).isFalse();
  }

  @Test
  void aListedTakedownOutlivesTheOneReplicaThatHadIt() {
    script.acknowledge(script.put());
    Write takedown = script.takedown();
    script.strandOn(Script.A, takedown);
    CollectionEntry alone = service(Y).catalog().entries().getFirst();
    List<Change> page =
        script.world.await(
            script
                .cluster
                .node(Script.A)
                .data()
                .store()
                .read(List.of(alone.spec().keyOf(ID)), 1 << 20));
    var receipts =
        new LineageReceipts(script.cluster.node(Y).control()::state, _ -> script.client(Y));

    script.world.await(receipts.finish(alone, page));
    script.restartEmpty(Script.A);
    script.healAndRecover();

    assertThat(script.get().body()).isEqualTo(takedown.body());
  }

  @Test
  void theClusterFinishesItWithinSecondsThoughItsCoordinatorIsDead() {
    Fabric.Rule cut = leaveHalfDone();
    script.crash(X);
    script.world.runFor(30 * SECONDS);
    cut.lift();
    script.world.runFor(5 * SECONDS);
    assertThat(isServedBy("new")).isFalse();
  }

  @Test
  void aMemberThatDoesNotAnswerKeepsItFromNoOther() {
    create("old", "new", "third");
    cutOff("new");
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Unknown.class);
    assertThat(isServedBy("third")).isFalse();
  }

  @Test
  void aNameMovesOnlyOnceItIsFinished() {
    Fabric.Rule cut = leaveHalfDone();
    List<Alias.Action> move =
        List.of(
            new Alias.Remove(entry("old").id(), "current"),
            new Alias.Add(entry("new").id(), "current", "", null));
    var refused = service(Y).changeAliases(move, false, TERMS);
    script.await(refused::isDone);
    assertThat(refused).isCompletedExceptionally();
    assertThat(entry("old").aliases()).containsKey("current");

    cut.lift();
    assertThat(script.world.await(service(Y).changeAliases(move, false, TERMS))).isTrue();
    assertThat(isServedBy("new")).isFalse();
  }

  @Test
  void aFinishedOneIsShownWhileAnotherMemberIsDown() {
    create("old", "new");
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    script.world.runFor(5 * SECONDS);
    int shard = entry("new").id();
    script.fabric.drop(sent -> MessageKind.payload(sent).toString().contains("shard=" + shard));
    assertThat(write("new", script.delete()))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, no -> assertThat(no.reason()).isEqualTo(Reason.NO_MAJORITY));
    assertThat(showsTakedown(ask("get"))).isTrue();
    assertThat(showsTakedown(ask("put"))).isTrue();
  }

  @Test
  void anIndexThatIsAloneIsNeverSwept() {
    create("old");
    var listings = new AtomicInteger();
    script.fabric.drop(sent -> isListing(sent) && listings.incrementAndGet() < 0);
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Written.class);
    assertThat(service(Y).finishTakedowns(entry("old").id(), WriteTerms.within(0))).isCompleted();
    script.world.runFor(10 * SECONDS);
    assertThat(listings).hasValue(0);
  }

  @Test
  void aJoinIsNotDoneWhileATakedownCouldStillMissAMember() {
    create("old");
    create("new");
    Documents unaware = service(X).documentsOf(entry("old"));
    script.fabric.drop(Script.sentBy(Script.K).and(Script.to(Y).negate()));
    List<Integer> both = List.of(entry("old").id(), entry("new").id());
    boolean joined = script.world.await(service(Y).join(both, TERMS));
    script.fabric.drop(HalfDoneTakedownTest::isListing);

    assertThat(script.world.await(unaware.write(List.of(script.takedown()), 2 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(isServedBy("new")).as("its coordinator has not heard of the join").isTrue();
    assertThat(joined).isFalse();

    script.fabric.heal();
    script.await(() -> service(Y).catalog().unsettled().isEmpty());
    assertThat(isServedBy("new")).isFalse();
  }

  @Test
  void anAliasThatWaitsInVainForAJoinGets500IfItMadeThatAndElse503() {
    create("old");
    create("new");
    var name = new Alias.Add(entry("old").id(), "current", "", null);
    assertThat(script.world.await(service(Y).changeAliases(List.of(name), false, TERMS))).isTrue();
    script.fabric.drop(Script.any(Request.ReadVersions.class));
    List<Alias.Action> move =
        List.of(
            new Alias.Remove(entry("old").id(), "current"),
            new Alias.Add(entry("new").id(), "current", "", null));

    for (int status : List.of(500, 503)) {
      var answer = service(Y).changeAliases(move, false, TERMS);
      script.await(answer::isDone);
      assertThat(answer.exceptionNow())
          .isInstanceOfSatisfying(
              ApiException.class, no -> assertThat(no.status()).isEqualTo(status));
      assertThat(entry("new").lineage()).isEqualTo(entry("old").lineage());
      assertThat(entry("old").aliases()).containsKey("current");
    }
  }

  private Fabric.Rule leaveHalfDone() {
    create("old", "new");
    var name = new Alias.Add(entry("old").id(), "current", "", null);
    assertThat(script.world.await(service(Y).changeAliases(List.of(name), false, TERMS))).isTrue();
    script.world.runFor(SECONDS);
    Fabric.Rule cut = cutOff("new");
    assertThat(write("old", script.takedown())).isInstanceOf(Outcome.Unknown.class);
    assertThat(isServedBy("old")).isFalse();
    assertThat(isServedBy("new")).isTrue();
    return cut;
  }

  /** One lineage, each of whose indices has the document. */
  private void create(String... names) {
    for (String name : names) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      assertThat(script.world.await(service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS)))
          .isTrue();
    }
    List<Integer> ids = List.of(names).stream().map(name -> entry(name).id()).toList();
    assertThat(script.world.await(service(Y).join(ids, TERMS))).isTrue();
    script.world.runFor(SECONDS);
    for (String name : names) {
      assertThat(write(name, script.put())).isInstanceOf(Outcome.Written.class);
    }
  }

  private List<NodeId> holdersOf(String name) {
    return script.cluster.node(Y).control().state().groups().list().stream()
        .filter(group -> group.shards().contains(entry(name).id()))
        .findFirst()
        .orElseThrow()
        .members();
  }

  private Fabric.Rule cutOff(String name) {
    int shard = entry(name).id();
    return script.fabric.drop(
        sent ->
            MessageKind.payload(sent) instanceof Request.Store store
                && store.changes().stream().anyMatch(change -> change.key().shard() == shard));
  }

  private void stopSweeps() {
    script.fabric.drop(HalfDoneTakedownTest::isListing);
    script.world.runFor(5 * SECONDS);
  }

  static boolean isListing(Envelope sent) {
    return MessageKind.of(sent).getPackageName().endsWith("listing");
  }

  private Outcome ask(String request) {
    Documents old = service(Y).documentsOf(entry("old"));
    CompletableFuture<List<Outcome>> answer =
        switch (request) {
          case "get" -> old.get(List.of(ID), SECONDS);
          case "receipt" -> old.getWithoutSources(List.of(ID), SECONDS);
          case "put" -> old.write(List.of(script.put()), SECONDS);
          default -> old.write(List.of(script.delete()), SECONDS);
        };
    return script.world.await(answer).getFirst();
  }

  private static boolean showsTakedown(Outcome outcome) {
    return outcome instanceof Outcome.Found found
        ? found.change().version().takenDown()
        : outcome.equals(Outcome.Refused.takenDown(ID));
  }

  private Outcome write(String name, Write write) {
    return script
        .world
        .await(service(X).documentsOf(entry(name)).write(List.of(write), 2 * SECONDS))
        .getFirst();
  }

  /** By a search, which repairs nothing. */
  private boolean isServedBy(String name) {
    long deadlineNanos = script.cluster.node(Y).machine().nanos() + SECONDS;
    var found =
        (Answer.Found)
            script.world.await(
                service(Y).searchesOf(entry(name)).search(Script.EVERYTHING, false, deadlineNanos));
    assertThat(found.coverage().partial()).isFalse();
    return !found.ranked().hits().isEmpty();
  }

  private CollectionEntry entry(String name) {
    return service(Y).catalog().named(name);
  }

  private CollectionService service(NodeId coordinator) {
    return script.cluster.node(coordinator).front().collections();
  }
}
