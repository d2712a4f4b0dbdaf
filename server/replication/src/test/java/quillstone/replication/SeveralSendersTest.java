package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.A;
import static quillstone.replication.Trio.ALL;
import static quillstone.replication.Trio.B;
import static quillstone.replication.Trio.C;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.puts;
import static quillstone.replication.Trio.takedown;
import static quillstone.testkit.world.Delay.SECONDS;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardStore;

/** An empty replica copies files from both of its peers. */
class SeveralSendersTest {
  private final Trio trio = new Trio(Trio.SMALL);

  /** For each peer, the pieces that it has been asked for and has not made yet. */
  private final Map<NodeId, List<Runnable>> unmade = new TreeMap<>();

  private final Set<NodeId> slow = new HashSet<>(List.of(A, B));

  /** The shards of each export that has begun. */
  private final List<ShardSet> exported = new ArrayList<>();

  @BeforeEach
  void rebuild() {
    trio.mustWrite(puts("d", 400));
    for (NodeId peer : List.of(A, B)) {
      trio.machine(peer).crash();
      trio.stores = store -> withSlowExports(peer, store);
      trio.start(peer);
      trio.awaitServing(peer);
    }
    trio.stores = store -> store;
    trio.world.runFor(10 * SECONDS);
    trio.machine(C).crash();
    trio.drive(C).wipe();
    trio.start(C);
    trio.await("both peers send at once", () -> unmade.size() == 2);
  }

  @Test
  void itWaitsForPiecesThatTakeLongAndMissesNoWriteMeanwhile() {
    double fetched = trio.measured("quillstone.replica.fetched.changes");
    for (int i = 0; i < 8; i++) {
      trio.mustWrite(takedown("d" + i), put("new" + i, "x"));
    }
    trio.world.runFor(60 * SECONDS);

    hurry(A);
    hurry(B);

    assertCopied();
    assertThat(trio.measured("quillstone.replica.imported.shards")).isEqualTo(ALL.size());
    assertThat(trio.measured("quillstone.replica.fetched.changes") - fetched)
        .isLessThanOrEqualTo(16);
  }

  @Test
  void theCopyEndsThoughTheViewIsRenewedAfterEveryPiece() {
    for (int i = 0;
        i < 300 && trio.measured("quillstone.replica.imported.shards") < ALL.size();
        i++) {
      trio.controllers.renew(ALL);
      trio.world.runFor(SECONDS / 10);
      trio.mustWrite(takedown("d" + i), put("new" + i, "x"));
      for (List<Runnable> pieces : unmade.values()) {
        List<Runnable> due = List.copyOf(pieces);
        pieces.clear();
        due.forEach(Runnable::run);
      }
      trio.world.runFor(SECONDS / 10);
    }

    assertThat(trio.measured("quillstone.replica.imported.shards")).isEqualTo(ALL.size());
    assertCopied();
  }

  @Test
  void theCopyDoesNotBeginAgainWhenOtherCollectionsAreDeleted() {
    trio.world.runFor(SECONDS);
    ShardSet kept = exported.stream().filter(shards -> shards.contains(0)).findAny().orElseThrow();
    for (int shard : ALL.minus(kept)) {
      trio.controllers.drop(ShardSet.of(shard));
      trio.world.runFor(SECONDS);
    }
    hurry(A);
    hurry(B);

    assertCopied(kept);
    assertThat(exported).filteredOn(kept::intersects).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aShardThatIsDeletedOnItsWayIsNeverPutInPlace(int shard) {
    trio.world.runFor(SECONDS);
    trio.controllers.drop(ShardSet.of(shard));
    trio.world.runFor(SECONDS / 10);
    hurry(A);
    hurry(B);

    ShardStore store = trio.machine(C).boot().store();
    assertThat(trio.world.runUntil(() -> store.shards().contains(shard), 10 * SECONDS)).isFalse();
    assertCopied(ALL.minus(ShardSet.of(shard)));
  }

  @Test
  void aSenderWhoseShareNeedsSeveralStreamsMakesTwoAtOnce() {
    trio.world.runFor(SECONDS);

    assertThat(unmade.values()).allMatch(pieces -> pieces.size() == 2);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void eitherSenderMayBeCutOffHalfway(String lost, String left) {
    var _ = trio.world.fabric().cut(new NodeId(lost), C);
    hurry(new NodeId(left));

    assertCopied();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void eitherSenderMayAnswerAndNeverMakeItsPiece(String sound) {
    hurry(new NodeId(sound));
    trio.world.runFor(45 * 60 * SECONDS);

    assertCopied();
  }

  private void assertCopied() {
    assertCopied(ALL);
  }

  private void assertCopied(ShardSet shards) {
    trio.await("c serves", () -> trio.replica(C).status().serving().equals(shards));
    for (int shard : shards) {
      assertThat(trio.machine(C).boot().store().contents(shard))
          .map(Change::head)
          .isEqualTo(
              trio.machine(A).boot().store().contents(shard).stream().map(Change::head).toList());
    }
  }

  private void hurry(NodeId peer) {
    slow.remove(peer);
    unmade.get(peer).forEach(Runnable::run);
  }

  private ShardStore withSlowExports(NodeId peer, ShardStore store) {
    return (ShardStore)
        Proxy.newProxyInstance(
            ShardStore.class.getClassLoader(),
            new Class<?>[] {ShardStore.class},
            (_, called, arguments) ->
                called.getName().equals("export")
                    ? store
                        .export((ShardSet) arguments[0], (ShardExport.Limits) arguments[1])
                        .thenApply(export -> slowed(peer, export))
                    : called.invoke(store, arguments));
  }

  private ShardExport slowed(NodeId peer, ShardExport export) {
    exported.add(export.contents().shards());
    return new ShardExport() {
      @Override
      public Contents contents() {
        return export.contents();
      }

      @Override
      public CompletableFuture<Piece> next() {
        if (!slow.contains(peer)) {
          return export.next();
        }
        var turn = new CompletableFuture<Void>();
        unmade.computeIfAbsent(peer, _ -> new ArrayList<>()).add(() -> turn.complete(null));
        return turn.thenCompose(_ -> export.next());
      }

      @Override
      public void close() {
        export.close();
      }
    };
  }
}
