package quillstone.records.lineage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import quillstone.http.ApiException;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;

/**
 * Finishes the takedowns that have reached only part of their lineage. Nothing records which those
 * are, and their coordinator may be dead, so it {@linkplain TakedownSweep sweeps} the members.
 * Every coordinator does, and none relies on another. Owned by the loop.
 */
final class TakedownFinisher {
  /** All coordinators together sweep no more often than this. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final LineageSteward.Means means;
  private final FinishedTakedowns finished;

  /** Whether a round is due or under way. */
  private boolean watching;

  private volatile long unconfirmed;

  TakedownFinisher(Loop loop, LineageSteward.Means means) {
    this.loop = loop;
    this.means = means;
    finished = new FinishedTakedowns(() -> means.orders().client().state().groups().list());
  }

  FinishedTakedowns finished() {
    return finished;
  }

  /** How many the last round could not get a standby to confirm. Any thread may call it. */
  long unconfirmed() {
    return unconfirmed;
  }

  /** Hears of each new state. It is idle while no lineage has several members or a standby. */
  void review() {
    if (!watching && !sharedShards().isEmpty()) {
      watching = true;
      pause(0);
    }
  }

  /**
   * Any thread may call it. See {@link CollectionService#finishTakedowns}.
   *
   * @param awaited the standbys that must have them too
   */
  CompletableFuture<Void> finish(int id, WriteTerms terms, Predicate<Standby> awaited) {
    CollectionCatalog catalog = means.catalog();
    CollectionEntry entry = catalog.ownerOf(id);
    if (entry == null
        || (catalog.membersOf(entry.lineage()).size() == 1
            && catalog.standbysOf(id).stream().noneMatch(awaited))) {
      return CompletableFuture.completedFuture(null);
    }
    var demand = new Demand(entry.name(), terms, awaited);
    loop.execute(() -> demand.start(shardsOf(catalog.membersOf(entry.lineage()))));
    return demand.result;
  }

  /**
   * Of the lineages that have several members or a standby. A settlement sees to the deleted ones.
   */
  private ShardSet sharedShards() {
    CollectionCatalog catalog = means.catalog();
    Map<Integer, List<CollectionEntry>> heirs =
        catalog.entries().stream()
            .filter(entry -> !entry.isClosing())
            .collect(Collectors.groupingBy(CollectionEntry::lineage));
    return ShardSet.unionOf(
        heirs.values(),
        members ->
            members.size() > 1 || !catalog.standbysOf(members.getFirst().id()).isEmpty()
                ? shardsOf(members)
                : ShardSet.EMPTY);
  }

  private static ShardSet shardsOf(List<CollectionEntry> members) {
    return ShardSet.unionOf(members, CollectionEntry::shards);
  }

  /** The pauses are random, so that the coordinators' rounds fall apart. */
  private void pause(long restNanos) {
    long coordinators =
        means.orders().client().state().members().stream()
            .filter(member -> member.has(Role.COORDINATOR))
            .count();
    long nanos = Math.max(1, coordinators) * Math.max(PERIOD_NANOS, restNanos);
    loop.schedule(loop.random().nextLong(nanos / 2, nanos + nanos / 2), this::round);
  }

  private void round() {
    ShardSet shards = sharedShards();
    finished.keepOnly(shards);
    watching = !shards.isEmpty();
    if (watching) {
      var sweep = new TakedownSweep(loop, means, finished, shards, _ -> true, _ -> {});
      sweep.start(
          _ -> {
            unconfirmed = sweep.unconfirmed();
            pause(sweep.restNanos());
          });
    } else {
      unconfirmed = 0;
    }
  }

  /** One caller's wait. It sweeps the shards that failed again, until its time is up. */
  private final class Demand {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final String name;
    private final WriteTerms terms;
    private final Predicate<Standby> awaited;
    private final Map<Integer, Integer> mostPages = new HashMap<>();
    private Loop.Timer timeout = () -> {};

    Demand(String name, WriteTerms terms, Predicate<Standby> awaited) {
      this.awaited = awaited;
      this.name = name;
      this.terms = terms;
    }

    void start(ShardSet shards) {
      restartTimeout();
      sweep(shards);
    }

    private void sweep(ShardSet shards) {
      if (result.isDone()) {
        return;
      }
      var pages = new HashMap<Integer, Integer>();
      var sweep =
          new TakedownSweep(
              loop,
              means,
              finished,
              shards,
              awaited,
              shard -> reached(shard, pages.merge(shard, 1, Integer::sum)));
      loop.when(result, _ -> {}, _ -> sweep.cancel());
      sweep.start(
          failed -> {
            if (failed.isEmpty()) {
              timeout.cancel();
              result.complete(null);
            } else {
              loop.schedule(RETRY_NANOS, () -> sweep(failed));
            }
          });
    }

    /** A page that an earlier sweep has passed too is no progress. */
    private void reached(int shard, int pages) {
      if (terms.patient() && pages > mostPages.getOrDefault(shard, 0)) {
        mostPages.put(shard, pages);
        restartTimeout();
      }
    }

    private void restartTimeout() {
      timeout.cancel();
      timeout = loop.schedule(Math.max(0, terms.timeoutNanos()), this::giveUp);
    }

    private void giveUp() {
      result.completeExceptionally(
          new ApiException(
              503,
              "unavailable_shards_exception",
              "the indices%s of the lineage of [%s] did not all confirm its takedowns in time: send the request again once their shards answer"
                  .formatted(
                      means.catalog().offsite().standbys().stream().anyMatch(awaited)
                          ? " and standbys"
                          : "",
                      name)));
    }
  }
}
