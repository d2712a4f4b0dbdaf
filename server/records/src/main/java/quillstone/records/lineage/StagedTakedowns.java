package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.control.CollectionOrders;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.Restoration;
import quillstone.control.state.Restore;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAdmin;

/**
 * Brings a restore's takedowns to a collection that has relatives. See journal/staged-takedowns.md.
 * A refusal is an {@link IllegalArgumentException}. Thread-safe, and no call blocks.
 *
 * <p>Invariant: a restore sends its collection no takedown that the relatives lack. Those go to a
 * {@linkplain CollectionEntry#isStage stage}, which is joined like any other lineage once all are
 * acknowledged. So one whose outcome is unknown is either in no relative's lineage, or repeats one
 * that the join has checked.
 */
public final class StagedTakedowns {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CollectionService collections;
  private final CollectionOrders orders;
  private final JoinCheck check;

  public StagedTakedowns(CollectionService collections, JoinCheck check) {
    this.collections = collections;
    this.check = check;
    orders = new CollectionOrders(check.means().controllers(), Requester.INSIDE);
  }

  /**
   * Writes takedowns of a backup or its list.
   *
   * @param target as the caller knows it. Its writes are refused once the lineage has changed
   * @param listMillis of the list that the sender has bound the restore to
   */
  public CompletableFuture<List<Outcome>> write(
      CollectionEntry target, List<Write> takedowns, long listMillis, WriteTerms terms) {
    return newToRelatives(target, takedowns)
        .thenCompose(
            fresh ->
                fresh.isEmpty()
                    ? completedFuture(target)
                    : stageOf(
                        target,
                        fresh,
                        listMillis,
                        new CollectionAdmin.Terms(READ_NANOS, terms.requester())))
        .thenCompose(place -> collections.documentsOf(place).write(takedowns, terms));
  }

  /** Fails if one of the writes is a takedown that the collection's relatives may lack. */
  public CompletableFuture<Void> requireNoneNew(CollectionEntry target, List<Write> writes) {
    return newToRelatives(target, writes)
        .thenAccept(
            fresh -> {
              if (!fresh.isEmpty()) {
                throw outOfTurn(target, fresh);
              }
            });
  }

  /**
   * Has the restore's stage joined to its collection, if it has one. The lineage is then still to
   * be settled.
   *
   * @param vouched the ids of the relatives that may lose documents
   */
  public CompletableFuture<?> join(
      ClusterState state, CollectionEntry target, List<Integer> vouched) {
    CollectionCatalog catalog = state.catalog();
    CollectionEntry stage = openStageOf(target, state);
    if (stage == null) {
      return completedFuture(target);
    }
    List<Integer> ids = List.of(target.id(), stage.id());
    var join = new CollectionCommand.JoinAsSeen(ids, catalog.revisionsOf(ids));
    return collections
        .joins()
        .make(
            catalog,
            join.seen().keySet(),
            (holder, _) -> holder.id() == target.id() || vouched.contains(holder.id()),
            () -> orders.give(join));
  }

  /** The collection has all that its lineage had, or is about to get them. */
  private CompletableFuture<Set<String>> newToRelatives(
      CollectionEntry target, List<Write> writes) {
    return isAlone(target)
        ? completedFuture(Set.of())
        : check.notTakenDownIn(
            writes.stream()
                .filter(each -> each.action() == Action.TAKEDOWN)
                .map(Write::id)
                .toList(),
            target);
  }

  /** Whoever takes up a name of its lineage becomes a relative with no check, so names count. */
  private boolean isAlone(CollectionEntry target) {
    CollectionCatalog catalog = collections.catalog();
    return target.aliases().isEmpty()
        && !catalog.formerNames().containsValue(target.lineage())
        && catalog.membersOf(target.lineage()).stream()
            .noneMatch(each -> each.isListed() && each.id() != target.id());
  }

  /** It asks the controllers, since another coordinator may have had the last stage given up. */
  private CompletableFuture<CollectionEntry> stageOf(
      CollectionEntry target, Set<String> fresh, long listMillis, CollectionAdmin.Terms terms) {
    return orders
        .client()
        .read(READ_NANOS)
        .thenCompose(
            state -> {
              Restoration restoration = state.restorationOf(target.id());
              if (restoration.restore() == null || !restoration.mayLackTakedowns()) {
                throw state.catalog().isCurrent(target)
                        && !state.catalog().unsettled().contains(target.lineage())
                    ? outOfTurn(target, fresh)
                    : notReady();
              }
              return openStageOf(target, state) != null
                  ? completedFuture(state)
                  : orders.giveRepeatable(new CollectionCommand.StageTakedowns(target.id(), true));
            })
        .thenCompose(
            state -> {
              // The later list may lack these, and its check would not wait for them.
              Restore restore = state.restorationOf(target.id()).restore();
              if (restore != null && listMillis < restore.listMillis()) {
                throw new IllegalArgumentException(
                    "this restore has been given a later list: give --takedowns with that one");
              }
              return opened(openStageOf(target, state), terms);
            });
  }

  /** A join checks no takedown of a collection that has not opened. */
  private CompletableFuture<CollectionEntry> opened(
      @Nullable CollectionEntry stage, CollectionAdmin.Terms terms) {
    if (stage == null) {
      throw notReady();
    }
    return collections
        .awaitSettled(List.of(stage.id()), terms)
        .thenApply(
            _ -> {
              CollectionEntry now = collections.catalog().ownerOf(stage.id());
              if (now == null || !now.isOpen()) {
                throw notReady();
              }
              return now;
            });
  }

  private static @Nullable CollectionEntry openStageOf(CollectionEntry target, ClusterState state) {
    Restore restore = state.restorationOf(target.id()).restore();
    return restore == null ? null : restore.openStageIn(state.catalog());
  }

  private static RuntimeException outOfTurn(CollectionEntry target, Set<String> fresh) {
    return new IllegalArgumentException(
        "the takedown of [%s] is new to the indices that [%s] shares its takedowns with. A restore brings those only once it is bound to its backup, and before it says that they are in place. If it is to hold in them all, give it to `quillstone takedown`"
            .formatted(fresh.iterator().next(), target.name()));
  }

  private static ApiException notReady() {
    return new ApiException(
        503,
        "unavailable_shards_exception",
        "the index is not ready for these takedowns: send the bundle again");
  }
}
