package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import quillstone.api.index.Indices;
import quillstone.control.CollectionOrders;
import quillstone.control.state.CollectionCommand;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;

/**
 * A coordinator's changes of mappings. Those of one collection that come while a command is under
 * way share the next, since a load brings the same new fields in many requests at once. Owned by
 * the loop.
 */
final class MappingEdits {
  private record Edit(UnaryOperator<Mapping> change, CompletableFuture<Void> done) {}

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
    var edit = new Edit(change, new CompletableFuture<>());
    loop.execute(
        () -> {
          Loop.Timer timer =
              loop.schedule(
                  Math.max(0, timeoutNanos),
                  () ->
                      edit.done.completeExceptionally(
                          new TimeoutException("the controllers did not answer in time")));
          loop.when(edit.done, _ -> timer.cancel(), _ -> timer.cancel());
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
        mapping = edit.change.apply(mapping);
      } catch (RuntimeException refusal) {
        edit.done.completeExceptionally(refusal);
      }
    }
    return mapping.equals(entry.spec().mapping())
        ? completedFuture(true)
        : orders.remap(new CollectionCommand.Remap(id, entry.revision(), mapping));
  }
}
