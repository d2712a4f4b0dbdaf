package quillstone.records.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.records.Stage;

class ListingTest {
  private final Stage stage = new Stage(1);
  private final Set<String> stale = new HashSet<>();
  private final Lister lister =
      Lister.start(
          stage.coordinator.loop(),
          stage.coordinator.network(),
          () -> stage.state().shardMap(),
          () -> CompletableFuture.completedFuture(new Evidence.ByPeer()));
  private Runnable afterProof = () -> {};

  ListingTest() {
    for (String name : Stage.REPLICAS) {
      var node = stage.node(name);
      Prover prover =
          (shards, _, _, verdict) -> {
            if (stale.contains(name)) {
              verdict.unproven(shards);
            } else {
              verdict.fresh(shards);
              afterProof.run();
            }
          };
      PageReader.start(
          node.loop(), node.network(), prover, node.store(), () -> stage.state().groups());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1023, 1024, 1025, 6000})
  void eachIdIsListedOnceThoughOneReplicaIsStaleAndOneIsDown(int count) {
    stale.add("n1");
    stage.world.machine("n2").kill();
    var all = new ArrayList<Change>();
    for (int i = 0; i < count; i++) {
      var version = new Version(i % 2 == 0, i % 1000 == 0 ? 0 : 1, new Stamp(1, 1, i));
      var key = new Key(i < 1024 ? 0 : 1, "%05d".formatted(i));
      all.add(new Change(key, version, new byte[i % 100 == 1 ? 400_000 : i % 3]));
    }
    all.forEach(stage.node("n3").store()::preload);
    List<Head> heads = all.stream().map(Change::head).toList();
    List<Head> takedowns = heads.stream().filter(head -> head.version().takenDown()).toList();

    assertThat(walk(Selection.EVERYTHING)).isEqualTo(heads);
    assertThat(walk(Selection.TAKEDOWNS)).isEqualTo(takedowns);

    List<Head> known = takedowns.stream().limit(KnownVersions.MAX_COUNT).toList();
    var passed = new ArrayList<Head>();
    assertThat(walk(Selection.EVERYTHING, known, passed))
        .isEqualTo(heads.stream().filter(head -> !known.contains(head)).toList());
    assertThat(passed).isEqualTo(known);
  }

  @Test
  void withNoFreshReplicaItFailsRatherThanSkip() {
    stale.addAll(Stage.REPLICAS);

    assertThatThrownBy(() -> walk(Selection.TAKEDOWNS))
        .hasCauseInstanceOf(Listings.UnavailableException.class);
  }

  @Test
  void aPageReadAcrossAChangeOfViewIsNotUsed() {
    afterProof = stage::startNewView;

    assertThatThrownBy(() -> walk(Selection.TAKEDOWNS))
        .hasCauseInstanceOf(Listings.UnavailableException.class);
  }

  private List<Head> walk(Selection selection) {
    return walk(selection, List.of(), new ArrayList<>());
  }

  private List<Head> walk(Selection selection, List<Head> known, List<Head> passed) {
    var versions =
        KnownVersions.of(known.stream().mapToLong(KnownVersions::fingerprintOf).toArray());
    var heads = new ArrayList<Head>();
    for (Key after = Listings.START; after != null; ) {
      Page page = stage.world.await(lister.page(selection, after, Stage.SHARDS.size(), versions));
      passed.addAll(page.known());
      page.changes().forEach(change -> heads.add(change.head()));
      after = page.next();
    }
    return heads;
  }
}
