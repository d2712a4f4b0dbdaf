package quillstone.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

class PutScreenTest {
  private final World world = new World(1);
  private final Boot node = world.machine("a").start();
  private final PutScreen screen = new PutScreen(node.loop(), node.store());

  @Test
  void aPutIsLookedUpAgainIfAnErasureBeganMeanwhile() {
    Change other = change("other", false);
    var kept = new CompletableFuture<List<Change>>();
    node.store().preload(ShardSet.of(0));
    // The store looks after one second, and answers after two.
    node.store().setLatency(Delay.fixed(SECONDS));
    screen.screen(List.of(change("sealed", false), other), kept::complete, () -> fail());
    world.runFor(1_500 * MILLIS);

    node.store().preload(change("sealed", true));
    screen.erasureBegins();

    assertThat(world.await(kept)).containsExactly(other);
  }

  @Test
  void aPutNeedsNoLookUpAfterItsSurvey() {
    Change put = change("filing", false);
    node.store().preload(ShardSet.of(0));
    world.await(readVersions(put));

    assertThat(screen(put)).isCompletedWithValue(List.of(put));
  }

  @Test
  void aPutPassesOnlyOnceItsFieldsAreSaved() {
    var version = new Version(false, 0, 0, new Stamp(1, 1, 1), null, /* fields= */ 1);
    var put = new Change(new Key(0, "filing"), version, new byte[] {'{', '}'});
    node.store().preload(ShardSet.of(0));
    node.store().setFieldsSaved(CompletableFuture.failedFuture(new IllegalStateException()));
    var refused = new CompletableFuture<Boolean>();
    screen.screen(List.of(put), _ -> refused.complete(false), () -> refused.complete(true));
    assertThat(world.await(refused)).isTrue();

    var saved = new CompletableFuture<Void>();
    node.store().setFieldsSaved(saved);
    CompletableFuture<List<Change>> kept = screen(put);
    world.runFor(SECONDS);
    assertThat(kept).isNotDone();
    saved.complete(null);

    assertThat(world.await(kept)).containsExactly(put);
  }

  @Test
  void aSurveyThatFindsATakedownLetsNoPutPass() {
    node.store().preload(ShardSet.of(0));
    node.store().preload(change("sealed", true));
    world.await(readVersions(change("sealed", false)));

    assertThat(world.await(screen(change("sealed", false)))).isEmpty();
  }

  @Test
  void aSurveyFromBeforeAnErasureLetsNoPutPass() {
    Change put = change("sealed", false);
    node.store().preload(ShardSet.of(0));
    world.await(readVersions(put));

    node.store().preload(change("sealed", true));
    screen.erasureBegins();

    assertThat(world.await(screen(put))).isEmpty();
  }

  @Test
  void aSurveyDuringWhichAnErasureBeganLetsNoPutPass() {
    Change put = change("sealed", false);
    node.store().preload(ShardSet.of(0));
    node.store().setLatency(Delay.fixed(SECONDS));
    CompletableFuture<List<Head>> versionsRead = readVersions(put);
    world.runFor(1_500 * MILLIS);

    node.store().preload(change("sealed", true));
    screen.erasureBegins();

    assertThat(world.await(versionsRead)).containsExactly(Head.absent(put.key()));
    assertThat(world.await(screen(put))).isEmpty();
  }

  private CompletableFuture<List<Head>> readVersions(Change change) {
    var heads = new CompletableFuture<List<Head>>();
    screen.readVersions(List.of(change.key()), heads::complete, () -> fail());
    return heads;
  }

  private CompletableFuture<List<Change>> screen(Change change) {
    var kept = new CompletableFuture<List<Change>>();
    screen.screen(List.of(change), kept::complete, () -> fail());
    return kept;
  }

  private static Change change(String id, boolean takenDown) {
    var version = new Version(takenDown, 0, new Stamp(1, 1, 1));
    return new Change(new Key(0, id), version, new byte[] {'{', '}'});
  }
}
