package quillstone.replication.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.model.store.ShardStore;
import quillstone.replication.Retry;
import quillstone.replication.log.CopyClaims;
import quillstone.replication.log.Cursors;
import quillstone.replication.log.Frame;

/** Which shards this node holds, and how far each has caught up. It claims nothing of any other. */
public final class Holdings {
  private static final Logger LOG = LoggerFactory.getLogger(Holdings.class);

  private final Loop loop;
  private final ShardStore store;
  private final Runnable onLoss;
  private ShardSet held;
  private CopyClaims knowledge = CopyClaims.NONE;

  /**
   * Where to go on reading each peer's log. Unlike a cursor, a place says nothing about marks: the
   * peer may not have recovered, and then its positions do not count.
   */
  private Cursors places = Cursors.NONE;

  /** What was known of the shards that were found corrupt since {@link #takeLost}. */
  private CopyClaims ofLost = CopyClaims.NONE;

  /** The listener hears of shards found corrupt, once they are no longer held. */
  public Holdings(Loop loop, ShardStore store, Runnable onLoss) {
    this.loop = loop;
    this.store = store;
    this.onLoss = onLoss;
    store.onLoss(_ -> loop.execute(this::noticeLosses));
    this.held = store.shards();
  }

  public ShardSet held() {
    return held;
  }

  public CopyClaims knowledge() {
    return knowledge;
  }

  public Cursors places() {
    return places;
  }

  public void add(ShardSet shards) {
    held = held.union(shards);
    noticeLosses();
  }

  /** Stops holding the shards. The log must record this before their files change. */
  public void release(ShardSet shards) {
    held = held.minus(shards);

    knowledge = knowledge.without(shards);
    places = places.without(shards, _ -> true);
  }

  /** Takes over the claims of a replica all of whose changes are durable here. */
  public void learn(Cursors vouched) {
    Cursors applicable = vouched.about(held);
    knowledge = knowledge.with(knowledge.cursors().merged(applicable));
    places = places.merged(applicable);
  }

  /** Claims again what was claimed before a loss. That gives no place, so shards are compared. */
  public void recall(Cursors claimed) {
    knowledge = knowledge.with(knowledge.cursors().merged(claimed.about(held)));
  }

  /** What was known, until then, of the shards that were found corrupt since the last call. */
  public CopyClaims takeLost() {
    CopyClaims taken = ofLost;
    ofLost = CopyClaims.NONE;
    return taken;
  }

  /** Has the log remember these losses, in place of any others. */
  public void remember(CopyClaims.Lost losses) {
    knowledge = knowledge.with(losses);
  }

  public void setSuperseded(ShardSet shards) {
    knowledge = knowledge.withSuperseded(shards);
  }

  public void setLeftOut(ShardSet shards) {
    knowledge = knowledge.withLeftOut(shards);
  }

  /** Drops the cursors on nodes that no longer matter to the shards. */
  public void prune(ShardSet shards, Predicate<NodeId> gone) {
    knowledge = knowledge.with(knowledge.cursors().without(shards, gone));
    places = places.without(shards, gone);
  }

  public void markRecovered(ShardSet shards) {
    knowledge = knowledge.withRecovered(shards.intersect(held));
  }

  public void advancePlace(NodeId peer, ShardSet shards, LogPosition position) {
    places = places.raised(peer, shards.intersect(held), position);
  }

  /** Keeps claims that may be false. They give no place, so their shards are compared whole. */
  public void doubt(Cursors claimed) {
    knowledge = knowledge.doubting(claimed.about(held));
  }

  public void losePlace(NodeId peer, ShardSet shards) {
    places = places.without(shards, peer::equals);
  }

  /** Makes the batches' changes searchable, in those of their shards that are still held. */
  public void apply(List<Frame.Batch> batches, boolean inBulk, Runnable then) {
    Retry.untilDone(
        loop,
        "indexing",
        () -> {
          noticeLosses();
          // The log will be trimmed, and may have the last sound copy of a damaged shard's changes.
          ShardSet kept = held.union(store.incomplete());
          List<Change> changes = batches.stream().flatMap(b -> b.changesOf(kept)).toList();
          if (changes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
          }
          return inBulk ? store.applyInBulk(changes) : store.apply(changes);
        },
        then);
  }

  private void noticeLosses() {
    ShardSet lost = held.minus(store.shards());
    if (!lost.isEmpty()) {
      LOG.warn("shards {} are corrupt here, and will be copied again from their peers", lost);
      ofLost =
          new CopyClaims(
              ofLost.cursors().merged(knowledge.cursors().about(lost)),
              ofLost.recovered().union(knowledge.recovered().intersect(lost)),
              null,
              null,
              null,
              null);
      release(lost);
      loop.execute(onLoss);
    }
  }
}
