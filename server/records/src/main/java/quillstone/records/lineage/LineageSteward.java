package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import quillstone.control.CollectionOrders;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Documents;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.listing.Listings;

/**
 * Sees to it that every lineage whose members have changed gets settled. The coordinator that was
 * asked for the change begins at once, and the others one after another, in case it has died. Two
 * at once do no harm. Owned by the loop.
 */
final class LineageSteward {
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * What it uses of its coordinator.
   *
   * @param documents each collection's own, which reach no other
   */
  record Means(
      CollectionOrders orders, Function<CollectionEntry, Documents> documents, Listings listings) {
    CollectionCatalog catalog() {
      return orders.client().state().catalog();
    }
  }

  /** A caller that waits for the lineages of some collections. */
  private record Waiter(
      List<Integer> ids, Predicate<CollectionCatalog> done, CompletableFuture<Boolean> result) {}

  private final Loop loop;
  private final NodeId self;
  private final Means means;
  private final TakedownFinisher finisher;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<Integer, LineageSettlement> running = new TreeMap<>();

  /** For each unsettled lineage, the wait for this node's turn. */
  private final Map<Integer, Loop.Timer> turns = new TreeMap<>();

  private final Set<Integer> due = new TreeSet<>();

  private LineageSteward(Loop loop, NodeId self, Means means) {
    this.loop = loop;
    this.self = self;
    this.means = means;
    this.finisher = new TakedownFinisher(loop, means);
  }

  static LineageSteward start(Loop loop, NodeId self, Means means) {
    var steward = new LineageSteward(loop, self, means);
    means.orders().client().watch(loop, _ -> steward.review());
    return steward;
  }

  /**
   * Works on these collections' lineages, and gives whether the condition was met in time. Any
   * thread may call it.
   */
  CompletableFuture<Boolean> settle(
      List<Integer> ids, Predicate<CollectionCatalog> done, long timeoutNanos) {
    var waiter = new Waiter(ids, done, new CompletableFuture<>());
    loop.execute(
        () -> {
          Loop.Timer timer =
              loop.schedule(Math.max(0, timeoutNanos), () -> waiter.result.complete(false));
          loop.when(waiter.result, _ -> timer.cancel(), _ -> {});
          waiters.add(waiter);
          review();
        });
    return waiter.result;
  }

  TakedownFinisher finisher() {
    return finisher;
  }

  private void review() {
    finisher.review();
    CollectionCatalog catalog = means.catalog();
    for (Waiter waiter : waiters) {
      if (waiter.done.test(catalog)) {
        waiter.result.complete(true);
      }
      waiter.ids.stream()
          .map(catalog::ownerOf)
          .filter(Objects::nonNull)
          .forEach(entry -> due.add(entry.lineage()));
    }
    waiters.removeIf(waiter -> waiter.result.isDone());
    due.retainAll(catalog.unsettled());
    running.values().removeIf(settlement -> !settlement.isWanted());
    for (int lineage : List.copyOf(turns.keySet())) {
      if (!catalog.unsettled().contains(lineage)) {
        requireNonNull(turns.remove(lineage)).cancel();
      }
    }
    for (int lineage : catalog.unsettled()) {
      if (!due.contains(lineage)) {
        turns.computeIfAbsent(
            lineage, _ -> loop.schedule(nanosUntilTurn(), () -> takeTurn(lineage)));
      } else if (!running.containsKey(lineage)) {
        var settlement = new LineageSettlement(loop, means, catalog, lineage);
        running.put(lineage, settlement);
        settlement.start();
      }
    }
  }

  private void takeTurn(int lineage) {
    turns.remove(lineage);
    due.add(lineage);
    review();
  }

  private long nanosUntilTurn() {
    return TURN_NANOS
        * means.orders().client().state().members().stream()
            .filter(member -> member.has(Role.COORDINATOR) && member.id().compareTo(self) <= 0)
            .count();
  }
}
