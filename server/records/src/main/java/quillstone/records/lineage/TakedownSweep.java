package quillstone.records.lineage;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import quillstone.api.document.Receipt;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/**
 * One walk of some shards, which sends each takedown again unless it is known to be finished. It
 * lists only those whose receipts do not say erased, so its cost does not grow with the years. Only
 * the first after an override lists them all. Owned by the loop.
 */
final class TakedownSweep {
  private static final long WRITE_NANOS = SECONDS.toNanos(2);
  private static final long OFFSITE_NANOS = SECONDS.toNanos(5);

  /** So background sweeps list at most 500 pages or 33,000 takedowns a second, or send 10,000. */
  private static final long REST_PER_PAGE_NANOS = MICROSECONDS.toNanos(2000);

  private static final long REST_PER_LISTED_NANOS = MICROSECONDS.toNanos(30);
  private static final long REST_PER_FINISHED_NANOS = MICROSECONDS.toNanos(100);

  private final Loop loop;
  private final LineageSteward.Means means;
  private final FinishedTakedowns finished;
  private final Predicate<Standby> awaited;
  private final IntConsumer onProgress;

  /** The lineages with a standby that has failed. Each further page would take as long to fail. */
  private final Set<Integer> cutOff = new HashSet<>();

  private long unconfirmed;
  private Consumer<ShardSet> onEnd = _ -> {};
  private ShardSet left;
  private ShardSet failed = ShardSet.EMPTY;
  private long restNanos;
  private boolean cancelled;

  TakedownSweep(
      Loop loop,
      LineageSteward.Means means,
      FinishedTakedowns finished,
      ShardSet shards,
      Predicate<Standby> awaited,
      IntConsumer onProgress) {
    this.awaited = awaited;
    this.loop = loop;
    this.means = means;
    this.finished = finished;
    this.left = shards;
    this.onProgress = onProgress;
  }

  /** Ends by giving the shards that may still have an unfinished takedown. */
  void start(Consumer<ShardSet> then) {
    onEnd = then;
    nextShard();
  }

  void cancel() {
    cancelled = true;
  }

  /** The pause that its work has earned. Time spent waiting for a shard earns none. */
  long restNanos() {
    return restNanos;
  }

  /** How many takedowns it could not get an awaited standby to confirm. */
  long unconfirmed() {
    return unconfirmed;
  }

  private void nextShard() {
    CollectionCatalog catalog = means.catalog();
    // A collection is dropped only once its heirs have its takedowns.
    left = left.minus(catalog.dropped());
    if (left.isEmpty()) {
      onEnd.accept(failed.minus(catalog.dropped()));
      return;
    }
    int shard = left.next(0);
    left = left.minus(ShardSet.of(shard));
    list(new Key(shard, ""), finished.review(shard, catalog));
  }

  private void list(Key after, FinishedTakedowns.Review review) {
    if (cancelled) {
      review.breakOff();
    } else {
      loop.when(
          review.isOfAll()
              ? means.listings().page(Selection.TAKEDOWNS, after, after.shard() + 1)
              : means.listings().openTakedowns(after),
          page -> send(after.shard(), page, review),
          _ -> passOver(after.shard()));
    }
  }

  /** Each other shard of the same replicas would take as long to fail. */
  private void passOver(int shard) {
    failed = failed.union(ShardSet.of(shard));
    for (var group : means.orders().client().state().groups().list()) {
      if (group.shards().contains(shard)) {
        failed = failed.union(group.shards().intersect(left));
      }
    }
    left = left.minus(failed);
    nextShard();
  }

  private void send(int shard, Page page, FinishedTakedowns.Review review) {
    restNanos += REST_PER_PAGE_NANOS + REST_PER_LISTED_NANOS * page.changes().size();
    List<Write> takedowns =
        page.changes().stream()
            .filter(change -> review.isOfAll() || Receipt.isOpen(change.version()))
            .filter(change -> !review.keeps(change.key().id()))
            .map(change -> LineageDocuments.reopened(change.key().id(), change.body()))
            .toList();
    CollectionEntry member = means.catalog().ownerOf(shard);
    if (member == null || takedowns.isEmpty()) {
      proceed(shard, page, review);
      return;
    }
    if (cutOff.contains(member.lineage()) && means.catalog().heirsOf(member.lineage()).size() < 2) {
      leaveOnSite(shard, takedowns.size());
      proceed(shard, page, review);
      return;
    }
    // One replica gave the page, so the takedown may not yet be safe even in this member.
    loop.when(
        new LineageDocuments(member, means.documents(), means::catalog, finished, loop::nanos)
            .write(takedowns, WriteTerms.within(WRITE_NANOS).patiently()),
        outcomes -> {
          List<Write> done = StandbyDocuments.acknowledgedIn(outcomes);
          restNanos += REST_PER_FINISHED_NANOS * done.size();
          if (done.size() < takedowns.size()) {
            failed = failed.union(ShardSet.of(shard));
          }
          sendOffsite(member.lineage(), shard, done, review, () -> proceed(shard, page, review));
        },
        _ -> passOver(shard));
  }

  /** A takedown is finished only once every standby has it, even one that nobody waits for. */
  private void sendOffsite(
      int lineage, int shard, List<Write> done, FinishedTakedowns.Review review, Runnable then) {
    if (cutOff.contains(lineage)) {
      leaveOnSite(shard, done.size());
      then.run();
      return;
    }
    List<Standby> standbys = means.catalog().standbysOf(shard);
    List<Standby> asked = standbys.stream().filter(awaited).toList();
    loop.when(
        means.standbys().giveAll(asked, done, OFFSITE_NANOS),
        obstacle -> {
          if (obstacle.isPresent()) {
            cutOff.add(lineage);
            leaveOnSite(shard, done.size());
          } else if (asked.size() == standbys.size()) {
            done.forEach(takedown -> review.add(takedown.id()));
          }
          then.run();
        },
        _ -> passOver(shard));
  }

  private void leaveOnSite(int shard, int takedowns) {
    unconfirmed += takedowns;
    failed = failed.union(ShardSet.of(shard));
  }

  private void proceed(int shard, Page page, FinishedTakedowns.Review review) {
    if (!failed.contains(shard)) {
      onProgress.accept(shard);
    }
    Key next = page.next();
    if (next == null) {
      review.end(!failed.contains(shard));
      nextShard();
    } else {
      list(next, review);
    }
  }
}
