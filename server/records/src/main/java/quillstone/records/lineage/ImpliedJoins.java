package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import quillstone.control.CollectionOrders;
import quillstone.control.state.CollectionCommand.BeginJoin;
import quillstone.control.state.CollectionCommand.EndJoin;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;
import quillstone.model.document.Version;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.PendingJoin;

/**
 * Makes the joins that requests only imply. Each is pending from before its {@link JoinCheck}, so
 * that the {@link JoinGate} sees the puts which that misses. Thread-safe, and no call blocks.
 */
public final class ImpliedJoins {
  private static final long RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Every coordinator gives up a join that has not been renewed for so long. */
  private static final long LAPSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Loop loop;
  private final JoinCheck check;
  private final CollectionOrders orders;
  private final AtomicLong tokens;

  /** Those whose lapse is scheduled. Owned by the loop. */
  private final Set<PendingJoin> timed = new HashSet<>();

  private ImpliedJoins(Loop loop, NodeId self, CollectionService.Means means) {
    this.loop = loop;
    check = new JoinCheck(means);
    orders = new CollectionOrders(means.controllers(), Requester.INSIDE);
    // Two joins with one token would only be given up together.
    tokens = new AtomicLong(((long) self.toString().hashCode() << Integer.SIZE) + loop.nanos());
  }

  static ImpliedJoins start(Loop loop, NodeId self, CollectionService.Means means) {
    var joins = new ImpliedJoins(loop, self, means);
    means.controllers().watch(loop, _ -> joins.scheduleLapses());
    return joins;
  }

  /**
   * Has the lineages joined, unless that would take down a live document.
   *
   * @param join gives a command that the controllers reject unless the lineages still have their
   *     revisions of this catalog
   */
  public <T> CompletableFuture<T> make(
      CollectionCatalog catalog,
      Collection<Integer> lineages,
      Supplier<CompletableFuture<T>> join) {
    return make(catalog, lineages, (_, _) -> false, join);
  }

  /** The same, where some documents of a collection are known to be copies, and may go. */
  public <T> CompletableFuture<T> make(
      CollectionCatalog catalog,
      Collection<Integer> lineages,
      BiPredicate<CollectionEntry, Version> isCopy,
      Supplier<CompletableFuture<T>> join) {
    if (lineages.size() < 2) {
      return completedFuture(lineages).thenCompose(_ -> join.get());
    }
    var begin =
        new BeginJoin(
            tokens.incrementAndGet(),
            lineages.stream()
                .map(each -> catalog.membersOf(each).stream().map(CollectionEntry::id).toList())
                .toList());
    CompletableFuture<T> made =
        orders
            .giveRepeatable(begin)
            .thenCompose(_ -> check.requireHarmless(catalog, lineages, isCopy))
            .thenCompose(_ -> join.get());
    loop.execute(() -> renewUntil(made, begin));
    return made.exceptionallyCompose(
        _ ->
            pending().stream().anyMatch(each -> each.token() == begin.token())
                ? end(begin.token()).thenCompose(_ -> made)
                : made);
  }

  /**
   * Runs the steps while it is on record that an alias is to leave these collections. See {@link
   * PartingGate}.
   *
   * @param steps give a command that the controllers reject unless the lineages still have the
   *     revisions that they had before this call
   */
  <T> CompletableFuture<T> whileParting(List<Integer> ids, Supplier<CompletableFuture<T>> steps) {
    var begin = new BeginJoin(tokens.incrementAndGet(), List.of(ids));
    CompletableFuture<T> done = orders.giveRepeatable(begin).thenCompose(_ -> steps.get());
    loop.execute(() -> renewUntil(done, begin));
    return done.handle((_, _) -> true).thenCompose(_ -> end(begin.token())).thenCompose(_ -> done);
  }

  public JoinCheck check() {
    return check;
  }

  private void renewUntil(CompletableFuture<?> made, BeginJoin begin) {
    loop.schedule(
        RENEWAL_NANOS,
        () -> {
          if (!made.isDone()) {
            var _ = orders.giveRepeatable(begin);
            renewUntil(made, begin);
          }
        });
  }

  private void scheduleLapses() {
    for (PendingJoin join : pending()) {
      if (timed.add(join)) {
        loop.schedule(LAPSE_NANOS, () -> lapse(join));
      }
    }
  }

  private void lapse(PendingJoin join) {
    timed.remove(join);
    if (pending().contains(join)) {
      var _ = end(join.token());
      scheduleLapses();
    }
  }

  /** Gives whether the controllers have taken it. */
  CompletableFuture<Boolean> end(long token) {
    return orders.giveRepeatable(new EndJoin(token)).handle((_, failure) -> failure == null);
  }

  private List<PendingJoin> pending() {
    return orders.client().state().catalog().joins();
  }
}
