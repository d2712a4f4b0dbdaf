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
import java.util.stream.Stream;
import quillstone.control.CollectionOrders;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.document.Documents;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;
import quillstone.records.listing.Listings;

/**
 * Sees to it that every lineage whose members have changed gets settled, and its standbys supplied.
 * The coordinator that was asked for the change begins at once, and the others one after another,
 * in case it has died. Two at once do no harm. Owned by the loop.
 */
final class LineageSteward {
  private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * What it uses of its coordinator.
   *
   * @param documents each collection's own, which reach no other
   */
  record Means(
      CollectionOrders orders,
      Function<CollectionEntry, Documents> documents,
      Listings listings,
      StandbyLinks standbys) {
    CollectionCatalog catalog() {
      return orders.client().state().catalog();
    }
  }

  /** A caller that waits for the lineages of some collections. */
  private final class Waiter {
    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    final List<Integer> ids;
    final Predicate<CollectionCatalog> done;
    final long timeoutNanos;
    final boolean patient;
    Loop.Timer timer = () -> {};

    Waiter(
        List<Integer> ids, Predicate<CollectionCatalog> done, long timeoutNanos, boolean patient) {
      this.ids = ids;
      this.done = done;
      this.timeoutNanos = timeoutNanos;
      this.patient = patient;
    }

    void restartTimer() {
      timer.cancel();
      timer = loop.schedule(Math.max(0, timeoutNanos), () -> result.complete(false));
    }

    Stream<Integer> lineages() {
      return ids.stream()
          .map(means.catalog()::ownerOf)
          .filter(Objects::nonNull)
          .map(CollectionEntry::lineage);
    }
  }

  private final Loop loop;
  private final NodeId self;
  private final Means means;
  private final TakedownFinisher finisher;
  private final StandbyWatch standbys;
  private final RolloverHearings hearings;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<Integer, LineageSettlement> running = new TreeMap<>();

  /** By the view of each one's standby. */
  private final Map<Long, StandbySupply> supplies = new TreeMap<>();

  /** For each lineage that needs work, the wait for this node's turn. */
  private final Map<Integer, Loop.Timer> turns = new TreeMap<>();

  private final Set<Integer> due = new TreeSet<>();

  private LineageSteward(Loop loop, NodeId self, Means means) {
    this.loop = loop;
    this.self = self;
    this.means = means;
    this.finisher = new TakedownFinisher(loop, means);
    this.standbys = new StandbyWatch(loop, means, finisher::unconfirmed);
    this.hearings = new RolloverHearings(loop, means);
  }

  static LineageSteward start(Loop loop, NodeId self, Means means) {
    var steward = new LineageSteward(loop, self, means);
    means.orders().client().watch(loop, _ -> steward.review());
    return steward;
  }

  /**
   * Works on these collections' lineages, and gives whether the condition was met in time. Any
   * thread may call it.
   *
   * @param patient whether the time begins anew with each step of their settlement
   */
  CompletableFuture<Boolean> settle(
      List<Integer> ids, Predicate<CollectionCatalog> done, long timeoutNanos, boolean patient) {
    var waiter = new Waiter(ids, done, timeoutNanos, patient);
    loop.execute(
        () -> {
          waiter.restartTimer();
          loop.when(waiter.result, _ -> waiter.timer.cancel(), _ -> {});
          waiters.add(waiter);
          review();
        });
    return waiter.result;
  }

  TakedownFinisher finisher() {
    return finisher;
  }

  StandbyWatch standbys() {
    return standbys;
  }

  private void review() {
    finisher.review();
    standbys.review();
    hearings.review();
    CollectionCatalog catalog = means.catalog();
    for (Waiter waiter : waiters) {
      if (waiter.done.test(catalog)) {
        waiter.result.complete(true);
      }
      waiter.lineages().forEach(due::add);
    }
    waiters.removeIf(waiter -> waiter.result.isDone());
    var unfinished = new TreeSet<>(catalog.unsettled());
    List<Standby> lacking =
        catalog.offsite().standbys().stream().filter(each -> !each.uncopied().isEmpty()).toList();
    lacking.forEach(standby -> unfinished.add(standby.lineage()));
    due.retainAll(unfinished);
    supplies.values().removeIf(supply -> !supply.isWanted());
    running.values().removeIf(settlement -> !settlement.isWanted());
    for (int lineage : List.copyOf(turns.keySet())) {
      if (!unfinished.contains(lineage)) {
        requireNonNull(turns.remove(lineage)).cancel();
      }
    }
    for (int lineage : unfinished) {
      if (!due.contains(lineage)) {
        turns.computeIfAbsent(
            lineage, _ -> loop.schedule(nanosUntilTurn(), () -> takeTurn(lineage)));
      } else if (!catalog.unsettled().contains(lineage)) {
        lacking.stream()
            .filter(each -> each.lineage() == lineage && !supplies.containsKey(each.view()))
            .forEach(standby -> supply(standby, catalog.membersOf(lineage).getFirst()));
      } else if (!running.containsKey(lineage)) {
        var settlement = new LineageSettlement(loop, means, catalog, lineage);
        running.put(lineage, settlement);
        settlement.start(() -> progressed(lineage));
      }
    }
  }

  private void supply(Standby standby, CollectionEntry source) {
    var supply = new StandbySupply(loop, means, standby, source);
    supplies.put(standby.view(), supply);
    supply.start(() -> progressed(standby.lineage()));
  }

  private void progressed(int lineage) {
    waiters.stream()
        .filter(waiter -> waiter.patient && waiter.lineages().anyMatch(each -> each == lineage))
        .forEach(Waiter::restartTimer);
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
