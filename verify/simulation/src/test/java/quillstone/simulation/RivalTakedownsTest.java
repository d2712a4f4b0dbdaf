package quillstone.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.A;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.state.CollectionCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.FinishedTakedowns;
import quillstone.records.lineage.LineageDocuments;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Fabric;

/** However takedowns of one id overlap, only one receipt is ever acknowledged. */
class RivalTakedownsTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);

  private final Script s = new Script();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoAtOnceGetTheSameReceiptAndOneSaysWasLive(boolean withoutAReplica) {
    s.acknowledge(s.put());
    if (withoutAReplica) {
      s.crash(A);
      s.world.runFor(5 * SECONDS);
    }

    var first = s.begin(X, s.takedown());
    var second = s.begin(Y, s.takedown());

    assertThat(receiptOf(first)).isEqualTo(receiptOf(second)).isEqualTo(text(s.get().body()));
    assertThat(written(first).wasLive()).isNotEqualTo(written(second).wasLive());
  }

  @Test
  void oneThatIsHeldUpNeitherDelaysTheRemovalNorReplacesTheReceipt() {
    s.acknowledge(s.put());
    Write slow = s.takedown();
    Fabric.Rule delay = s.fabric.hold(Script.sentBy(Y).and(Script.any(Request.Store.class)));
    var late = s.begin(Y, slow);
    s.world.runFor(10 * MILLIS);

    var prompt = s.begin(X, s.takedown());
    s.world.runFor(Request.Claim.LEASE_NANOS / 2);
    assertThat(s.search().ranked().hits()).isEmpty();
    String receipt = receiptOf(prompt);
    delay.lift();

    assertThat(receiptOf(late)).isEqualTo(receipt).isEqualTo(text(s.get().body()));
    assertThat(written(prompt).wasLive()).isTrue();
  }

  @Test
  void inTwoIndicesOfALineageBothEndWithTheSame() {
    create("old", "new");
    join("old", "new");

    var first = takeDown(X, "old");
    var second = takeDown(Y, "new");

    assertThat(List.of(receiptOf(second), held("old"), held("new"))).containsOnly(receiptOf(first));
  }

  @Test
  void receiptsThatWereAcknowledgedBeforeAJoinBothStay() {
    create("old", "new");
    String ofOld = receiptOf(takeDown(X, "old"));
    String ofNew = receiptOf(takeDown(X, "new"));

    join("old", "new");

    assertThat(receiptOf(takeDown(X, "new"))).isEqualTo(ofNew).isNotEqualTo(ofOld);
    assertThat(List.of(held("old"), held("new"))).containsExactly(ofOld, ofNew);
  }

  @Test
  void aRepeatDuringAJoinGetsTheFirstReceipt() {
    create("old", "new");
    String first = receiptOf(takeDown(X, "old"));
    var catalog = service(Y).catalog();
    var _ = service(Y).join(List.of(catalog.named("old").id(), catalog.named("new").id()), TERMS);
    s.await(() -> !service(Y).catalog().unsettled().isEmpty());

    var repeat = takeDown(Y, "new");
    while (s.world.await(repeat).isIndexChanged()) {
      repeat = takeDown(Y, "new");
    }

    assertThat(receiptOf(repeat)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "new", "old,new"})
  void twoInALineageGetOneReceiptThoughAnIndexChangesBeforeEitherHasSpread(String changed) {
    storeTwoReceiptsAndChange(changed.split(","));
    s.world.runFor(100 * MILLIS);

    assertThat(receiptOf(takeDown(X, "old"))).isEqualTo(receiptOf(takeDown(Y, "new")));
  }

  @Test
  void soTheyDoIfTheCoordinatorsThenRestart() {
    storeTwoReceiptsAndChange("old", "new");
    List.of(X, Y).forEach(s::crash);
    List.of(X, Y).forEach(s.cluster::start);
    s.world.runFor(5 * SECONDS);

    assertThat(receiptOf(takeDown(X, "old"))).isEqualTo(receiptOf(takeDown(Y, "new")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"earlier", "later"})
  void andIfAThirdIndexJoinsThem(String third) {
    create("earlier", "old", "new", "later");
    join("old", "new");
    storeTwoReceipts();

    join("new", third);

    String receipt = receiptOf(takeDown(Y, "new"));
    assertThat(List.of(receiptOf(takeDown(X, "old")), held("new"), held(third)))
        .containsOnly(receipt);
  }

  @Test
  void orIfAThirdIsDeleted() {
    create("old", "new", "third");
    join("old", "new");
    join("old", "third");
    storeTwoReceipts();

    delete("third");

    assertThat(receiptOf(takeDown(X, "old"))).isEqualTo(receiptOf(takeDown(Y, "new")));
  }

  @Test
  void orIfTheyJoinALargerLineage() {
    create("a", "b", "c", "old", "new");
    join("a", "b");
    join("a", "c");
    join("old", "new");
    storeTwoReceipts();
    join("a", "new");
    delete("a");

    String receipt = receiptOf(takeDown(Y, "new"));

    assertThat(List.of(receiptOf(takeDown(X, "old")), held("new"), held("b"), held("c")))
        .containsOnly(receipt);
  }

  @Test
  void oneThatIsHeldUpWhileItsRivalsIndexIsDeletedGetsTheReceiptThatStands() {
    create("old", "new");
    join("old", "new");
    var own = s.cluster.node(Y).front().own();
    Write first = s.takedown();
    var resumed = new CompletableFuture<Void>();
    var slow =
        new LineageDocuments(
                service(Y).catalog().named("new"),
                entry -> answeringAfter(resumed, own.apply(entry)),
                service(Y)::catalog,
                new FinishedTakedowns(List::of),
                () -> 0)
            .write(List.of(s.takedown()), 2 * SECONDS)
            .thenApply(List::getFirst);
    s.world.runFor(100 * MILLIS);
    String receipt = receiptOf(takeDown(X, "old", first));
    delete("old");

    resumed.complete(null);

    assertThat(List.of(receiptOf(slow), held("new"))).containsOnly(receipt);
  }

  private static Documents answeringAfter(CompletableFuture<Void> resumed, Documents own) {
    return new ForwardingDocuments() {
      @Override
      public Documents documents() {
        return own;
      }

      @Override
      public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
        return own.write(writes, terms).thenCombine(resumed, (outcomes, _) -> outcomes);
      }
    };
  }

  @ParameterizedTest(name = "answered: {0}")
  @ValueSource(booleans = {true, false})
  void aRepeatInAnIndexThatIsCreatedAgainLeavesTheFirstReceipt(boolean answered) {
    create("old");
    Write withASlowClock = s.takedown();
    String first = receiptOf(takeDown(X, "old"));
    Fabric.Rule unsettled = s.fabric.hold(HalfDoneTakedownTest::isListing);
    delete("old");
    var spec = new CollectionSpec("old", 1, Mapping.DEFAULT);
    var _ = service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS);
    s.world.runFor(100 * MILLIS);

    if (answered) {
      assertThat(receiptOf(takeDown(X, "old", withASlowClock))).isEqualTo(first);
    } else {
      storeReceipt("old");
    }
    unsettled.lift();
    s.await(() -> service(X).catalog().unsettled().isEmpty());

    assertThat(held("old")).isEqualTo(first);
  }

  @Test
  void oneWhoseIndexIsDeletedIsNotAnsweredWithAReceiptThatIsKeptNowhere() {
    create("old", "new");
    join("old", "new");
    storeTwoReceipts();
    var catalog = service(Y).catalog();
    var late =
        new LineageDocuments(
            catalog.named("new"),
            s.cluster.node(Y).front().own(),
            () -> withDeleted(catalog, "new"),
            new FinishedTakedowns(List::of),
            () -> 0);

    assertThat(s.world.await(late.write(List.of(s.takedown()), 2 * SECONDS)))
        .singleElement()
        .isInstanceOf(Outcome.Unknown.class);
  }

  private static CollectionCatalog withDeleted(CollectionCatalog catalog, String name) {
    return catalog.withEntries(
        catalog.entries().stream()
            .map(
                each ->
                    each.name().equals(name)
                        ? each.in(CollectionEntry.Phase.CLOSING).asMember(0, null)
                        : each)
            .toList());
  }

  @Test
  void theCopyOfAReceiptFromBeforeAJoinOutlastsFurtherJoinsAndItsOriginal() {
    create("one", "other", "copy", "later");
    List.of("one", "other").forEach(name -> receiptOf(takeDown(X, name)));
    join("other", "copy");
    String copied = receiptOf(takeDown(X, "copy"));

    join("one", "other");
    join("one", "later");
    assertThat(receiptOf(takeDown(X, "copy"))).isEqualTo(copied);
    String latest = receiptOf(takeDown(X, "later"));
    delete(latest.equals(copied) ? "other" : "one");

    assertThat(receiptOf(takeDown(X, "copy"))).isEqualTo(copied);
    assertThat(receiptOf(takeDown(X, "later"))).isEqualTo(latest);
  }

  private void delete(String name) {
    var deletion =
        CollectionCommand.Rename.deleting(List.of(service(X).catalog().named(name).id()));
    var _ = s.world.await(service(X).give(deletion, Requester.INSIDE));
    s.world.runFor(5 * SECONDS);
  }

  /** As two takedowns leave them that have yet to spread. */
  private void storeTwoReceipts() {
    List.of("old", "new").forEach(this::storeReceipt);
  }

  private void storeReceipt(String index) {
    var own = s.cluster.node(X).front().own().apply(service(X).catalog().named(index));
    var _ = s.world.await(own.write(List.of(s.takedown()), 2 * SECONDS));
  }

  private void storeTwoReceiptsAndChange(String... changed) {
    create("old", "new");
    join("old", "new");
    storeTwoReceipts();
    var catalog = service(X).catalog();
    List<Integer> ids = Stream.of(changed).map(name -> catalog.named(name).id()).toList();
    var change = new CollectionCommand.Shut(ids, false);
    var _ = s.world.await(service(X).give(change, Requester.INSIDE));
  }

  private void create(String... names) {
    for (String name : names) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      var _ = s.world.await(service(Y).create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    s.world.runFor(SECONDS);
  }

  private void join(String one, String other) {
    var catalog = service(Y).catalog();
    List<Integer> ids = List.of(catalog.named(one).id(), catalog.named(other).id());
    var _ = s.world.await(service(Y).join(ids, TERMS));
    s.world.runFor(SECONDS);
  }

  private CompletableFuture<Outcome> takeDown(NodeId coordinator, String index) {
    return takeDown(coordinator, index, s.takedown());
  }

  private CompletableFuture<Outcome> takeDown(NodeId coordinator, String index, Write takedown) {
    return documents(coordinator, index)
        .write(List.of(takedown), 2 * SECONDS)
        .thenApply(List::getFirst);
  }

  private String held(String index) {
    Outcome read = s.world.await(documents(X, index).get(List.of(ID), 2 * SECONDS)).getFirst();
    return text(((Outcome.Found) read).change().body());
  }

  private Documents documents(NodeId coordinator, String index) {
    return service(coordinator).documentsOf(service(coordinator).catalog().named(index));
  }

  private CollectionService service(NodeId coordinator) {
    return s.cluster.node(coordinator).front().collections();
  }

  private Outcome.Written written(CompletableFuture<Outcome> answer) {
    assertThat(s.world.await(answer)).isInstanceOf(Outcome.Written.class);
    return (Outcome.Written) answer.join();
  }

  private String receiptOf(CompletableFuture<Outcome> answer) {
    return text(written(answer).receipt());
  }

  private static String text(byte[] body) {
    return new String(body, UTF_8);
  }
}
