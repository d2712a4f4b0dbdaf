package quillstone.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.D;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.store.ShardStore;
import quillstone.replication.FakeControllers.Release;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Protocols.Return;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Scope;
import quillstone.testkit.world.Boot;

/** Only c, which is away, has version 5 of some ids when an override goes on from version 1. */
class EpochsTest {
  private static final List<String> IDS = IntStream.range(0, 40).mapToObj(i -> "d" + i).toList();
  private static final long LOOK_UP_NANOS = 400 * MILLIS;

  private Trio trio = new Trio(Trio.SMALL);
  private int senders;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAWriteThatNamedALowerNumberYields(boolean isReplaced) {
    override();
    trio.mustWrite(Trio.put("d0", "plain"), Trio.delete("d1"), Trio.put("d2", "third", 3));
    trio.mustWrite(Trio.put("d3", "third", 3), Trio.put("d3", "plain"), Trio.put("d4", "sixth", 6));
    trio.mustWrite(Trio.put("new", "plain"), Trio.takedown("d5"));

    List<NodeId> members = bringBackC(isReplaced);

    for (NodeId node : members) {
      assertThat(List.of("d0", "d1", "d2", "d3", "d4", "d6", "new"))
          .map(id -> shown(trio.heldBy(node, id)))
          .containsExactly("plain 1", " 1", "fifth 5", "plain 3", "sixth 6", "fifth 5", "plain 0");
      assertThat(trio.heldBy(node, "d5").action()).isEqualTo(Action.TAKEDOWN);
    }
    assertThat(trio.write(Trio.put("d2", "third", 3))).isInstanceOf(Outcome.Refused.class);
    trio.mustWrite(Trio.put("d1", "sixth", 6));
    assertThat(shown(trio.get("d1"))).isEqualTo("sixth 6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWriteIsUndoneWhileTheCopyIsMergedIn(boolean isReplaced) {
    override();
    if (isReplaced) {
      replaceC();
    }
    trio.world.fabric().setLatency(random -> random.nextLong(20 * MILLIS));
    trio.start(C);

    // The first write of each id takes on the copy's number if that has come back by then.
    trio.mustWrite(IDS.stream().map(Trio::delete).toList());
    List<String> last =
        IDS.stream().map(id -> "round59 " + trio.get(id).version().external()).toList();
    assertThat(last).isSubsetOf("round59 1", "round59 5");
    for (int round = 1; round < 60; round++) {
      String text = round % 3 == 0 ? "" : "round" + round;
      trio.mustWrite(
          IDS.stream().map(id -> text.isEmpty() ? Trio.delete(id) : Trio.put(id, text)).toList());
      trio.world.runFor(10 * MILLIS * (round % 5));
      assertThat(IDS).allSatisfy(id -> assertThat(trio.get(id).body()).asString().isEqualTo(text));
    }

    awaitPooled();
    assertThat(IDS).map(id -> shown(trio.get(id))).isEqualTo(last);
  }

  @Test
  void norIsOneWhoseLookUpOverlapsThatOfTheLeftOutVersion() {
    trio.stores = this::withLateLookUps;
    override();
    replaceC();
    var fetched =
        trio.world
            .fabric()
            .hold(e -> e.from().equals(C) && e.message() instanceof Return(_, Reply.Bodies _));
    trio.start(C);
    trio.world.runFor(20 * SECONDS);

    var outcomes = trio.documents.write(IDS.stream().map(Trio::delete).toList(), 10 * SECONDS);
    trio.world.runFor(
        LOOK_UP_NANOS * 3 / 2); // The version round has ended, and the next look-up has begun.
    fetched.lift();

    assertThat(trio.world.await(outcomes)).hasOnlyElementsOfType(Outcome.Written.class);
    awaitPooled();
    assertThat(IDS).map(id -> shown(trio.get(id))).containsOnly(" 1");
  }

  @Test
  void aReadOfOneReplicaWithEachVersionShowsThePlainWrite() {
    override();
    trio.world.fabric().cut(C, A);
    trio.world.fabric().cut(A, C);
    // The others cannot follow c, which recovers from b.
    trio.world.fabric().drop(e -> e.from().equals(C) && isFollowed(e.message()));
    trio.start(C);
    trio.awaitServing(C);
    trio.world.fabric().cut(B, C);
    var missed = trio.world.fabric().cut(new NodeId("x"), C);
    trio.mustWrite(Trio.put("d0", "plain"));
    trio.world.runFor(5 * SECONDS);
    missed.lift();
    trio.world.fabric().isolate(B);
    assertThat(List.of(A, C))
        .map(node -> shown(trio.heldBy(node, "d0")))
        .containsExactly("plain 1", "fifth 5");

    assertThat(shown(trio.get("d0"))).isEqualTo("plain 1");
  }

  @Test
  void aReplicaThatHadTheHigherNumberTakesLaterWritesFromItsPeers() {
    override();
    trio.mustWrite(Trio.put("d0", "plain"), Trio.put("d1", "plain"));
    trio.world.fabric().drop(e -> e.from().equals(C) && isFollowed(e.message()));
    trio.start(C);
    trio.awaitServing(C);
    trio.world.fabric().cut(new NodeId("x"), C);

    trio.mustWrite(Trio.put("d0", "later"), Trio.delete("d1"));
    trio.world.runFor(10 * SECONDS);

    assertThat(shown(trio.heldBy(A, "d0"))).isEqualTo("later 1");
    assertThat(List.of("d0", "d1"))
        .map(id -> shown(trio.heldBy(C, id)))
        .containsExactly("later 1", " 1");
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHOUT_A_RECORD_OF_OVERRIDES", "WITHOUT_EPOCHS"})
  void aPlainWriteAlsoStaysIfTheOverrideWasGivenBeforeTheUpgrade(Release release) {
    trio = Trio.of(release);
    override(release == Release.WITHOUT_EPOCHS);
    trio.upgrade(A, B);
    trio.awaitServing(A, B);
    trio.mustWrite(Trio.delete("d0"));

    bringBackC(false);

    assertThat(shown(trio.get("d0"))).isEqualTo(" 1");
    assertThat(shown(trio.get("d1"))).isEqualTo("fifth 5");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void soDoesOneThatAnEarlierReleaseStoredAsProvisional(boolean isReplaced, boolean isFirstUp) {
    trio = Trio.of(Release.WITHOUT_EPOCHS);
    override();
    storeProvisional("d0", "plain");
    storeProvisional("d1", "");
    storeProvisional("d2", "plain");
    trio.mustWrite(Trio.put("d2", "third", 3));
    storeProvisional("d3", "plain");
    trio.mustWrite(Trio.put("d3", "sixth", 6));
    if (isReplaced) {
      replaceC();
    }

    trio.upgrade(isFirstUp ? C : A);
    trio.world.runFor(SECONDS);
    Stream.of(A, B, D, C).filter(node -> !trio.machine(node).isUp()).forEach(trio::start);
    trio.world.runFor(10 * SECONDS);
    awaitPooled();

    for (NodeId node : List.of(A, B, isReplaced ? D : C)) {
      assertThat(List.of("d0", "d1", "d2", "d3"))
          .map(id -> shown(trio.heldBy(node, id)))
          .containsExactly("plain 5", " 5", "fifth 5", "sixth 6");
    }
  }

  @Test
  void aLowerNumberYieldsThoughTheOverrideWasGivenAgainBeforeItLedToAMajority() {
    loseBAndC();
    trio.start(A);
    for (int i = 0; i < 2; i++) {
      trio.world.runFor(5 * SECONDS);
      trio.controllers.apply(new ShardCommand.Lost(B, trio.groups().getFirst().view(), ALL));
      trio.controllers.apply(new ShardCommand.Lost(C, trio.groups().getFirst().view(), ALL));
      trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, true));
    }
    trio.start(B);
    trio.awaitServing(A, B);
    trio.mustWrite(Trio.put("d0", "third", 3), Trio.put("d1", "plain"));

    bringBackC(false);

    assertThat(List.of("d0", "d1"))
        .map(id -> shown(trio.get(id)))
        .containsExactly("fifth 5", "plain 1");
  }

  @Test
  void aBackupsCopyWithoutANumberYieldsEvenToWhatWasLeftOut() {
    override();
    trio.mustWrite(Trio.put("new", "restored").asRestored());

    bringBackC(false);

    assertThat(shown(trio.get("new"))).isEqualTo("fifth 5");
  }

  /** Unlike a client's write, it needs no confirming, so no second version round stops it. */
  @Test
  void aBackupsCopyThatWasStampedInOneEpochIsNotAcknowledgedInTheNext() {
    override();
    var lost =
        trio.world
            .fabric()
            .drop(
                sent ->
                    sent.message() instanceof Protocols.Call call
                        && call.request() instanceof Request.Store);
    var answer =
        trio.documents.write(
            List.of(Trio.put("d0", "third", 3).asRestored()), WriteTerms.within(600 * SECONDS));
    trio.await("the write is stamped", () -> lost.count() > 0);
    bringBackC(false);

    lost.lift();

    assertThat(trio.world.await(answer).getFirst())
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.toString()).contains("new epoch"));
  }

  @Test
  void aWriteIsRefusedIfItCannotRankAboveWhatItRead() {
    store(new Change(key("d0"), new Version(false, 0, new Stamp(1_000, 1, 1)), new byte[] {'x'}));

    assertThat(trio.write(Trio.delete("d0")))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.detail()).contains("later view"));
    trio.mustWrite(Trio.takedown("d0"));
  }

  @Test
  void itTakesANewStampIfThatHelps() {
    long view = trio.groups().getFirst().view();
    store(new Change(key("d0"), new Version(false, 0, new Stamp(view, 900, 1)), new byte[] {'x'}));

    trio.mustWrite(Trio.delete("d0"));

    assertThat(trio.get("d0").action()).isEqualTo(Action.DELETE);
  }

  @Test
  void aVersionKeepsTheCountOfFieldsOfItsWrite() {
    trio.mustWrite(Trio.put("d0", "text").withFields(7));

    assertThat(trio.heldBy(A, "d0").version().fields()).isEqualTo(7);
  }

  private void storeProvisional(String id, String text) {
    var stamp = new Stamp(trio.groups().getFirst().view(), 1, 0x9e3779L << 40);
    store(new Change(key(id), new Version(false, 1, stamp), text.getBytes(UTF_8)));
  }

  /** Sends it to the replicas as it is, as another coordinator would. */
  private void store(Change change) {
    Boot boot = trio.world.machine("sender" + ++senders).start();
    var placement = new Placement(boot.loop(), trio.controllers);
    Group group = trio.groups().get(placement.indexOf(change.key().shard()));
    var _ =
        new Exchanges(boot.loop(), boot.network(), placement, Protocols.TO_COORDINATOR)
            .open(
                group.members(),
                new Scope(group.view(), ShardSet.of(change.key().shard())),
                () -> new Request.Store(List.of(change), false),
                (_, _) -> {});
    trio.world.runFor(SECONDS);
    trio.world.machine("sender" + senders).crash();
  }

  private static Key key(String id) {
    return Key.of(id, ALL.size());
  }

  private ShardStore withLateLookUps(ShardStore store) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (!method.getName().equals("heads")) {
            return result;
          }
          var late = new CompletableFuture<Void>();
          var _ = trio.world.after(LOOK_UP_NANOS, () -> late.complete(null));
          return late.thenCompose(_ -> (CompletableFuture<?>) result);
        };
    return (ShardStore)
        Proxy.newProxyInstance(
            ShardStore.class.getClassLoader(), new Class<?>[] {ShardStore.class}, handler);
  }

  private static boolean isFollowed(Object message) {
    return message instanceof Return(_, Reply reply)
        && (reply instanceof Reply.Followed || reply instanceof Reply.Scanned);
  }

  private void override() {
    override(/* remembered= */ true);
  }

  private void loseBAndC() {
    trio.mustWrite(puts("first", 1));
    trio.world.runFor(SECONDS);
    trio.machine(A).crash();
    trio.mustWrite(puts("fifth", 5));
    trio.mustWrite(Trio.put("new", "fifth", 5));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
  }

  private void override(boolean remembered) {
    loseBAndC();
    trio.start(A, B);
    trio.world.runFor(5 * SECONDS);
    trio.controllers.apply(new ShardCommand.Trust(ALL, A, 0, remembered));
    trio.awaitServing(A, B);
  }

  private List<NodeId> bringBackC(boolean isReplaced) {
    if (isReplaced) {
      replaceC();
    }
    trio.start(C);
    trio.world.runFor(10 * SECONDS);
    awaitPooled();
    return List.of(A, B, isReplaced ? D : C);
  }

  private void replaceC() {
    trio.start(D);
    trio.controllers.apply(new ShardCommand.BeginMove(ALL, C, D));
    trio.awaitServing(D);
  }

  private void awaitPooled() {
    trio.await(
        "none is left out", () -> trio.groups().stream().allMatch(g -> g.leftOut().isEmpty()));
  }

  private static List<Write> puts(String text, long version) {
    return IDS.stream().map(id -> Trio.put(id, text, version)).toList();
  }

  private static String shown(Change change) {
    return new String(change.body(), UTF_8) + " " + change.version().external();
  }
}
