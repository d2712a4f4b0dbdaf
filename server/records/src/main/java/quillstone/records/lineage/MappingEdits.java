package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import quillstone.api.document.Timeouts;
import quillstone.control.CollectionOrders;
import quillstone.control.state.CollectionCommand;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;

/**
 * A coordinator's changes of mappings. Those of one collection that come while a command is under
 * way share the next, since a load brings the same new fields in many requests at once. Owned by
 * the loop.
 */
final class MappingEdits {
  private record Edit(Function<CollectionEntry, Mapping> change, CompletableFuture<Void> done) {}

  private final Loop loop;
  private final Executor offLoop;
  private final CollectionOrders orders;

  /** A collection is here while a command for it is under way. */
  private final Map<Integer, List<Edit>> waiting = new HashMap<>();

  MappingEdits(Loop loop, Executor offLoop, CollectionOrders orders) {
    this.loop = loop;
    this.offLoop = offLoop;
    this.orders = orders;
  }

  /** Any thread may call it. */
  CompletableFuture<Void> submit(int id, UnaryOperator<Mapping> change, long timeoutNanos) {
    return enqueue(id, entry -> change.apply(entry.spec().mapping()), timeoutNanos);
  }

  /** The same for an operator's change. See {@link CollectionAdmin#remapAll}. */
  CompletableFuture<Void> submit(
      List<Integer> ids, Function<CollectionEntry, Mapping> change, CollectionAdmin.Terms terms) {
    if (ids.size() < 2 || orders.client().state().featureVersion() < FeatureVersion.JOINT_REMAPS) {
      return oneByOne(ids, change, terms.requester(), terms.timeoutNanos());
    }
    long beganNanos = loop.nanos();
    CompletableFuture<Void> done = expiring(terms.timeoutNanos());
    var _ =
        commitAll(
                ids,
                onceForEachRevision(change),
                terms.requester(),
                done,
                beganNanos + terms.timeoutNanos() / 4)
            .thenComposeAsync(
                made ->
                    made || done.isDone()
                        ? completedFuture(null)
                        : oneByOne(
                            ids,
                            change,
                            terms.requester(),
                            beganNanos + terms.timeoutNanos() - loop.nanos()),
                offLoop)
            .thenCompose(_ -> orders.client().awaitKept(terms.timeoutNanos()))
            .handle(
                (_, failure) ->
                    failure == null ? done.complete(null) : done.completeExceptionally(failure));
    return done;
  }

  /**
   * For older controllers, large mappings, and indices that gain fields faster than one command is
   * given. A refusal that comes too late is a 500, since a 400 would say that nothing has changed.
   */
  private CompletableFuture<Void> oneByOne(
      List<Integer> ids,
      Function<CollectionEntry, Mapping> change,
      Requester requester,
      long timeoutNanos) {
    Function<CollectionEntry, Mapping> awaited =
        entry -> {
          Timeouts.requireWaiting(requester);
          return change.apply(entry);
        };
    long deadlineNanos = loop.nanos() + timeoutNanos;
    CompletableFuture<Void> all =
        completedFuture(ids)
            .thenRun(
                () -> {
                  var _ = orders.remapsOf(listed(ids), change);
                });
    // In turn, since large commands that wait are sent again and again to every controller.
    for (int id : ids) {
      boolean isFirst = id == ids.getFirst();
      all =
          all.thenCompose(
              _ ->
                  enqueue(id, awaited, deadlineNanos - loop.nanos())
                      .exceptionallyCompose(
                          failure ->
                              CompletableFuture.failedFuture(isFirst ? failure : late(failure))));
    }
    return all;
  }

  private static Throwable late(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ApiException || cause instanceof IllegalArgumentException
        ? new ApiException(
            500,
            "illegal_state_exception",
            "only some of the indices have changed, since " + cause.getMessage())
        : failure;
  }

  /** So a further try is quick, and less likely to be overtaken too. */
  private static Function<CollectionEntry, Mapping> onceForEachRevision(
      Function<CollectionEntry, Mapping> change) {
    var made = new ConcurrentHashMap<Integer, CollectionCommand.Remap>();
    return entry -> {
      CollectionCommand.Remap last = made.get(entry.id());
      if (last == null || last.revision() != entry.revision()) {
        last = new CollectionCommand.Remap(entry.id(), entry.revision(), change.apply(entry));
        made.put(entry.id(), last);
      }
      return last.mapping();
    };
  }

  /** Gives false if they are too large, or others have come first at each try until that time. */
  private CompletableFuture<Boolean> commitAll(
      List<Integer> ids,
      Function<CollectionEntry, Mapping> change,
      Requester requester,
      CompletableFuture<Void> done,
      long untilNanos) {
    return CompletableFuture.supplyAsync(() -> orders.remapsOf(listed(ids), change), offLoop)
        .thenComposeAsync(
            remaps -> {
              // The revisions are fixed, so it undoes no edit that the requester makes later.
              Timeouts.requireWaiting(requester);
              if (remaps.isEmpty() || done.isDone() || !CollectionOrders.mayGoTogether(remaps)) {
                return completedFuture(remaps.isEmpty());
              }
              return orders
                  .remapAll(remaps)
                  .thenCompose(
                      made ->
                          made || loop.nanos() - untilNanos >= 0
                              ? completedFuture(made)
                              : commitAll(ids, change, requester, done, untilNanos));
            },
            offLoop);
  }

  /** One that is deleted meanwhile counts as changed just before. */
  private List<CollectionEntry> listed(List<Integer> ids) {
    CollectionCatalog catalog = orders.client().state().catalog();
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(catalog.ownerOf(id)))
        .filter(CollectionEntry::isListed)
        .toList();
  }

  private CompletableFuture<Void> expiring(long timeoutNanos) {
    var done = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          Loop.Timer timer =
              loop.schedule(
                  Math.max(0, timeoutNanos),
                  () ->
                      done.completeExceptionally(
                          new TimeoutException("the controllers did not answer in time")));
          loop.when(done, _ -> timer.cancel(), _ -> timer.cancel());
        });
    return done;
  }

  private CompletableFuture<Void> enqueue(
      int id, Function<CollectionEntry, Mapping> change, long timeoutNanos) {
    var edit = new Edit(change, expiring(timeoutNanos));
    loop.execute(
        () -> {
          boolean idle = !waiting.containsKey(id);
          waiting.computeIfAbsent(id, _ -> new ArrayList<>()).add(edit);
          if (idle) {
            proceed(id);
          }
        });
    return edit.done;
  }

  private void proceed(int id) {
    List<Edit> pending = requireNonNull(waiting.get(id));
    pending.removeIf(edit -> edit.done.isDone());
    if (pending.isEmpty()) {
      waiting.remove(id);
      return;
    }
    List<Edit> batch = List.copyOf(pending);
    loop.when(
        completedFuture(batch).thenComposeAsync(_ -> commit(id, batch), offLoop),
        made -> {
          if (made) {
            batch.forEach(edit -> edit.done.complete(null));
          }
          proceed(id);
        },
        failure -> {
          batch.forEach(edit -> edit.done.completeExceptionally(failure));
          proceed(id);
        });
  }

  /** Gives false if another change came first. */
  private CompletableFuture<Boolean> commit(int id, List<Edit> batch) {
    CollectionEntry entry = orders.client().state().catalog().ownerOf(id);
    if (entry == null || !entry.isListed()) {
      throw new IllegalArgumentException("the index has been deleted meanwhile");
    }
    Mapping mapping = entry.spec().mapping();
    for (Edit edit : batch) {
      try {
        mapping = edit.change.apply(entry.with(mapping));
      } catch (RuntimeException refusal) {
        edit.done.completeExceptionally(refusal);
      }
    }
    return mapping.equals(entry.spec().mapping())
        ? completedFuture(true)
        : orders.remap(new CollectionCommand.Remap(id, entry.revision(), mapping));
  }
}
