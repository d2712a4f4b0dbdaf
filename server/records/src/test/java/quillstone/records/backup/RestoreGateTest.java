package quillstone.records.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Receipt;
import quillstone.control.Controllers;
import quillstone.control.log.Position;
import quillstone.control.shards.ShardCommand;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Delta;
import quillstone.control.state.Restore;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class RestoreGateTest {
  private static final CompletableFuture<ClusterState> SILENCE =
      failedFuture(new TimeoutException());
  private static final List<Write> WRITES =
      List.of(
          new Write(Action.PUT, "put", 0, new byte[0]),
          new Write(Action.PUT, "versioned", 3, new byte[0]),
          new Write(Action.DELETE, "delete", 0, new byte[0]),
          new Write(Action.TAKEDOWN, "takedown", 0, new byte[0]));

  private final List<String> passed = new ArrayList<>();
  private final List<WriteTerms> passedTerms = new ArrayList<>();

  @Test
  void onlyPlainWritesAreRefusedDuringARestoreAndEachOutcomeKeepsItsPlace() {
    assertThat(send(true, completedFuture(state(true))))
        .containsExactly("RESTORING", "versioned", "RESTORING", "takedown");
    assertThat(passed).containsExactly("versioned", "takedown");
  }

  @Test
  void aPutWithAVersionIsRefusedUntilTheTakedownsAreInPlace() {
    var begun =
        new Restore("backup", 1, List.of(), ShardSet.EMPTY, Map.of(0, 1), 0, false, true, 0, true);
    for (ClusterState early : List.of(state(true, null), state(true, begun))) {
      assertThat(send(early, completedFuture(early)))
          .containsExactly("RESTORING", "RESTORING", "RESTORING", "takedown");
      assertThat(send(early, completedFuture(state(true))))
          .containsExactly("RESTORING", "versioned", "RESTORING", "takedown");
    }
  }

  @Test
  void onlyATakedownPassesARefusedWriteOfItsId() {
    var gate = new RestoreGate(new Echo(), new Told(state(true), SILENCE), 0);
    List<Write> writes =
        List.of(
            new Write(Action.PUT, "d", 1, new byte[0]),
            new Write(Action.PUT, "d", 0, new byte[0]),
            new Write(Action.DELETE, "d", 2, new byte[0]),
            new Write(Action.TAKEDOWN, "d", 0, new byte[0]),
            new Write(Action.DELETE, "e", 2, new byte[0]));

    assertThat(gate.write(writes, 1_000).join())
        .map(Outcome.Refused.class::isInstance)
        .containsExactly(false, true, true, false, false);
    assertThat(passed).containsExactly("d", "d", "e");
  }

  @Test
  void aWriteWithARoutingIsRefusedUntilTheEnd() {
    var gate = new RestoreGate(new Echo(), new Told(state(true), SILENCE), 0);
    Write put = WRITES.get(1).withRouting("b");

    gate.write(List.of(put, new Write(Action.DELETE, "e", 2, new byte[0]).withRouting("b")), 1_000)
        .join();
    assertThat(passed).isEmpty();
    gate.write(List.of(put.asRestored()), 1_000).join();
    assertThat(passed).containsExactly("versioned");
  }

  @Test
  void soIsAnyUnlessTheBackupIsKnownToHaveNoRoutings() {
    ClusterState unknown = state(true, pastItsTakedowns(false));

    assertThat(send(unknown, completedFuture(unknown)))
        .containsExactly("RESTORING", "RESTORING", "RESTORING", "takedown");
    assertThat(RestoreGate.guardsRoutings(unknown, 0)).isTrue();
  }

  @Test
  void duringAnUpgradeTheFeedGoesOnAndRoutingsAreUnguarded() {
    ClusterState mixed = state(true, pastItsTakedowns(false), FeatureVersion.ROUTED_ORDER - 1);

    assertThat(send(mixed, completedFuture(mixed))).contains("versioned");
    assertThat(RestoreGate.guardsRoutings(mixed, 0)).isFalse();
  }

  @Test
  void theRestoresOwnPutsPassFromTheStart() {
    var gate = new RestoreGate(new Echo(), new Told(state(true, null), SILENCE), 0);

    gate.write(List.of(WRITES.get(0).asRestored(), WRITES.get(1).asRestored()), 1_000).join();

    assertThat(passed).containsExactly("put", "versioned");
  }

  @Test
  void aCoordinatorThatHasNotHeardOfTheEndAsks() {
    assertThat(send(true, completedFuture(state(false))))
        .containsExactly("put", "versioned", "delete", "takedown");
  }

  @Test
  void theGateStaysShutWhileTheControllersAreSilent() {
    assertThat(send(true, SILENCE))
        .containsExactly("RESTORING", "versioned", "RESTORING", "takedown");
  }

  @Test
  void anOpenGateNeedsNoControllers() {
    assertThat(send(false, SILENCE)).containsExactly("put", "versioned", "delete", "takedown");
  }

  @Test
  void aLoadKeepsItsPatienceAndItsRequesterDuringARestore() {
    var gone =
        new Requester() {
          @Override
          public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
            return completedFuture(false);
          }

          @Override
          public void onHangUp(Runnable listener) {}
        };
    WriteTerms terms = WriteTerms.within(1_000).patiently().onBehalfOf(gone);
    var gate = new RestoreGate(new Echo(), new Told(state(true), SILENCE), 0);

    gate.write(WRITES, terms).join();
    gate.write(WRITES.subList(1, 2), terms).join();

    assertThat(passedTerms).containsExactly(terms, terms);
  }

  /** Gives the reason of each write that is refused, and the id of each that is passed on. */
  private List<String> send(boolean lastHeard, CompletableFuture<ClusterState> answer) {
    return send(state(lastHeard), answer);
  }

  private List<String> send(ClusterState lastHeard, CompletableFuture<ClusterState> answer) {
    return new RestoreGate(new Echo(), new Told(lastHeard, answer), 0)
        .write(WRITES, 1_000).join().stream()
            .map(
                outcome ->
                    outcome instanceof Outcome.Refused refused
                        ? refused.reason().name()
                        : ((Outcome.Unknown) outcome).detail())
            .toList();
  }

  private static ClusterState state(boolean restoring) {
    return state(restoring, pastItsTakedowns(true));
  }

  private static Restore pastItsTakedowns(boolean unrouted) {
    return new Restore(
        "backup", 1, List.of(), ShardSet.EMPTY, Map.of(0, 1), 0, true, true, 0, unrouted);
  }

  private static ClusterState state(boolean restoring, Restore restore) {
    return state(restoring, restore, FeatureVersion.LATEST);
  }

  private static ClusterState state(boolean restoring, Restore restore, int featureVersion) {
    var collection = new CollectionSpec("archive", 1, Mapping.DEFAULT);
    return ClusterState.of(
        new Delta(
            1,
            Position.START,
            Position.START,
            collection,
            null,
            restoring,
            restore,
            null,
            null,
            true,
            true,
            List.of(new Member(new NodeId("n"), "r", List.of(), "", "", featureVersion)),
            0,
            List.of(),
            Map.of(),
            null));
  }

  private final class Echo implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      passedTerms.add(terms);
      writes.forEach(write -> passed.add(write.id()));
      return completedFuture(
          writes.stream().<Outcome>map(write -> new Outcome.Unknown(write.id())).toList());
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      throw new UnsupportedOperationException();
    }
  }

  private record Told(ClusterState state, CompletableFuture<ClusterState> answer)
      implements Controllers {
    @Override
    public CompletableFuture<ClusterState> read(long timeoutNanos) {
      return answer;
    }

    @Override
    public void watch(Loop loop, Consumer<ClusterState> watcher) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void reportLogEnd(LogPosition end) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Receipt> submit(ShardCommand command, long timeoutNanos) {
      throw new UnsupportedOperationException();
    }
  }
}
