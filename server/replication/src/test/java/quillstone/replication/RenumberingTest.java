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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.store.ShardStore;
import quillstone.replication.message.Protocols.Return;
import quillstone.replication.message.Reply;
import quillstone.testkit.KnownBug;

/** Only c, which is away, has version 5 of some ids when an override goes on from version 1. */
class RenumberingTest {
  private static final List<String> IDS = IntStream.range(0, 40).mapToObj(i -> "d" + i).toList();
  private static final long LOOK_UP_NANOS = 400 * MILLIS;

  private Trio trio = new Trio(Trio.SMALL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAWriteThatNamedALowerNumberYields(boolean isReplaced) {
    override(true);
    trio.mustWrite(Trio.put("d0", "plain"), Trio.delete("d1"), Trio.put("d2", "third", 3));
    trio.mustWrite(Trio.put("d3", "third", 3), Trio.put("d3", "plain"), Trio.put("d4", "sixth", 6));
    trio.mustWrite(Trio.put("new", "plain"), Trio.takedown("d5"));

    List<NodeId> members = bringBackC(isReplaced);

    for (NodeId node : members) {
      assertThat(List.of("d0", "d1", "d2", "d3", "d4", "d6", "new"))
          .map(id -> shown(trio.heldBy(node, id)))
          .containsExactly("plain 5", " 5", "fifth 5", "plain 5", "sixth 6", "fifth 5", "plain 5");
      assertThat(trio.heldBy(node, "d5").action()).isEqualTo(Action.TAKEDOWN);
    }
    assertThat(trio.write(Trio.put("d1", "fifth", 5))).isInstanceOf(Outcome.Refused.class);
    trio.mustWrite(Trio.put("d1", "sixth", 6));
    assertThat(shown(trio.get("d1"))).isEqualTo("sixth 6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWriteIsUndoneWhileTheCopyIsMergedIn(boolean isReplaced) {
    override(true);
    if (isReplaced) {
      replaceC();
    }
    trio.world.fabric().setLatency(random -> random.nextLong(20 * MILLIS));
    trio.start(C);

    for (int round = 0; round < 60; round++) {
      String text = round % 3 == 0 ? "" : "round" + round;
      trio.mustWrite(
          IDS.stream().map(id -> text.isEmpty() ? Trio.delete(id) : Trio.put(id, text)).toList());
      trio.world.runFor(10 * MILLIS * (round % 5));
      assertThat(IDS).allSatisfy(id -> assertThat(trio.get(id).body()).asString().isEqualTo(text));
    }

    awaitPooled();
    assertThat(IDS).map(id -> shown(trio.get(id))).containsOnly("round59 5");
  }

  @Test
  void norIsOneWhoseLookUpOverlapsThatOfTheLeftOutVersion() {
    trio.stores = this::withLateLookUps;
    override(true);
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
    assertThat(IDS).map(id -> shown(trio.get(id))).containsOnly(" 5");
  }

  @Test
  void aReadOfOneReplicaWithEachVersionShowsThePlainWrite() {
    override(true);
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

    assertThat(shown(trio.get("d0"))).isEqualTo("plain 5");
  }

  @Test
  void aReplicaThatHasRenumberedOneWriteTakesTheNextFromItsPeers() {
    override(true);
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
        .containsExactly("later 5", " 5");
  }

  @Test
  @KnownBug("replaced-node-undoes-a-delete-made-after-an-override")
  void aPlainWriteAlsoStaysIfTheOverrideWasNotRecorded() {
    trio = Trio.heldBack();
    override(false);
    trio.mustWrite(Trio.delete("d0"));
    trio.controllers.setFeatureVersion(FeatureVersion.LATEST);

    bringBackC(false);

    assertThat(trio.get("d0").action()).isEqualTo(Action.DELETE);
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

  private void override(boolean remembered) {
    trio.mustWrite(puts("first", 1));
    trio.world.runFor(SECONDS);
    trio.machine(A).crash();
    trio.mustWrite(puts("fifth", 5));
    trio.mustWrite(Trio.put("new", "fifth", 5));
    List.of(B, C).forEach(node -> trio.machine(node).crash());
    trio.drive(B).wipe();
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
