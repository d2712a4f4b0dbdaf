package quillstone.records.lineage;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.api.index.EveryReplica;
import quillstone.control.state.CollectionCommand;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;

/**
 * Hears every replica of each collection that {@linkplain CollectionEntry#awaitsHearing an alias's
 * writes have left}, and tells the controllers. Deletes through that alias then need only
 * majorities again. Every coordinator does it, which does no harm. Owned by the loop.
 *
 * <p>The puts that the rollover has interrupted first get a moment to finish. A further revision
 * then ends those that are left, and only a hearing after that counts.
 */
final class RolloverHearings {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Loop loop;
  private final LineageSteward.Means means;
  private final Set<Integer> running = new HashSet<>();

  RolloverHearings(Loop loop, LineageSteward.Means means) {
    this.loop = loop;
    this.means = means;
  }

  /** Hears of each new state. */
  void review() {
    for (CollectionEntry entry : means.catalog().entries()) {
      if (entry.awaitsHearing() && running.add(entry.id())) {
        Runnable again =
            () -> {
              running.remove(entry.id());
              review();
            };
        loop.schedule(
            entry.hasJustRolledOver() ? GRACE_NANOS : 0,
            () ->
                loop.when(
                    advance(entry), _ -> again.run(), _ -> loop.schedule(PAUSE_NANOS, again)));
      }
    }
  }

  private CompletableFuture<?> advance(CollectionEntry entry) {
    return entry.hasJustRolledOver() ? renew(entry) : hear(entry);
  }

  /** It changes nothing but the revision, and not that if another command has. */
  private CompletableFuture<?> renew(CollectionEntry entry) {
    return means
        .orders()
        .giveRepeatable(
            new CollectionCommand.Remap(entry.id(), entry.revision(), entry.spec().mapping()));
  }

  private CompletableFuture<?> hear(CollectionEntry entry) {
    var heard = new CollectionCommand.Heard(entry.id(), entry.revision());
    return EveryReplica.hear(
            entry, means.documents().apply(entry), EveryReplica.PATIENCE_NANOS, "an alias shows")
        .thenCompose(_ -> means.orders().giveRepeatable(heard));
  }
}
