package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import quillstone.api.document.Timeouts;
import quillstone.api.index.Indices;
import quillstone.control.CollectionOrders;
import quillstone.control.state.CollectionCommand;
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
  private final CollectionOrders orders;

  /** A collection is here while a command for it is under way. */
  private final Map<Integer, List<Edit>> waiting = new HashMap<>();

  MappingEdits(Loop loop, CollectionOrders orders) {
    this.loop = loop;
    this.orders = orders;
  }

  /** Any thread may call it. */
  CompletableFuture<Void> submit(int id, UnaryOperator<Mapping> change, long timeoutNanos) {
    return enqueue(id, entry -> change.apply(entry.spec().mapping()), timeoutNanos);
  }

  /** The same for an operator's change. See {@link CollectionAdmin#remapAll}. */
  CompletableFuture<Void> submit(
      List<Integer> ids, Function<CollectionEntry, Mapping> change, CollectionAdmin.Terms terms) {
    if (ids.size() > 1 && orders.client().state().featureVersion() >= FeatureVersion.JOINT_REMAPS) {
      CompletableFuture<Void> done = expiring(terms.timeoutNanos());
      commitAll(ids, onceForEachRevision(change), terms.requester(), done);
      return done;
    }
    // Older controllers take them one by one, so only a race can then leave some unchanged.
    Function<CollectionEntry, Mapping> awaited =
        entry -> {
          Timeouts.requireWaiting(terms.requester());
          return change.apply(entry);
        };
    return completedFuture(ids)
        .thenApply(_ -> orders.remapsOf(listed(ids), change))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    ids.stream()
                        .map(id -> enqueue(id, awaited, terms.timeoutNanos()))
                        .toArray(CompletableFuture<?>[]::new)));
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

  private void commitAll(
      List<Integer> ids,
      Function<CollectionEntry, Mapping> change,
      Requester requester,
      CompletableFuture<Void> done) {
    var _ =
        CompletableFuture.supplyAsync(() -> orders.remapsOf(listed(ids), change), Indices.OFF_LOOP)
            .thenComposeAsync(
                remaps -> {
                  // The revisions are fixed, so it undoes no edit that the requester makes later.
                  Timeouts.requireWaiting(requester);
                  return remaps.isEmpty() || done.isDone()
                      ? completedFuture(true)
                      : orders.remapAll(remaps);
                },
                Indices.OFF_LOOP)
            .whenComplete(
                (made, failure) -> {
                  if (failure != null) {
                    done.completeExceptionally(failure);
                  } else if (made) {
                    done.complete(null);
                  } else {
                    commitAll(ids, change, requester, done);
                  }
                });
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
        completedFuture(batch).thenComposeAsync(_ -> commit(id, batch), Indices.OFF_LOOP),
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
