package quillstone.api.index;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import quillstone.http.ApiException;
import quillstone.model.document.Levelling;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.FieldRules;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;

/**
 * Keeps a field alias from taking a name at which a document stores a value. No query could find
 * that value, so one that excludes by the name would match its document.
 *
 * <p>Invariant: the alias is committed only under a {@linkplain FieldRules#watched watch} that
 * began before the documents were read. A later put of that name ends the watch, so one that a dead
 * coordinator leaves does no harm. It serves one request.
 */
final class NewFieldAliases {
  private static final long RELEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A replica that is only slow may answer the next time. */
  private static final int LEVELLINGS = 4;

  private final Indices indices;
  private final long deadlineNanos;

  /** By the index's id. */
  private final Map<Integer, Map<String, Long>> watches = new LinkedHashMap<>();

  NewFieldAliases(Indices indices, long timeoutNanos) {
    this.indices = indices;
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  /** Blocks, and throws unless the edit's new aliases have free names in all the indices. */
  void check(List<CollectionEntry> chosen, UnaryOperator<Mapping> edit) {
    var doubtful = new LinkedHashMap<CollectionEntry, List<String>>();
    for (CollectionEntry entry : chosen) {
      Mapping before = entry.spec().mapping();
      doubtful.put(entry, LateFields.doubtfulAliases(before, edit.apply(before)));
    }
    doubtful.values().removeIf(List::isEmpty);
    doubtful.forEach(
        (entry, names) -> {
          watch(entry, names);
          level(entry);
          names.forEach(name -> requireFree(entry, name));
        });
  }

  /** Call it within the edit. Gives the later mapping, unless its check no longer holds. */
  Mapping confirm(CollectionEntry entry, Mapping after) {
    Mapping before = entry.spec().mapping();
    Map<String, Long> own = watches.getOrDefault(entry.id(), Map.of());
    for (String name : LateFields.doubtfulAliases(before, after)) {
      if (!own.containsKey(name) || !own.get(name).equals(before.rules().watched().get(name))) {
        throw new ApiException(
            409,
            "illegal_state_exception",
            "a document of [%s] may have stored [%s] while it was checked as an alias's name: send the request again"
                .formatted(entry.name(), name));
      }
    }
    return withWatches(after, all -> all.keySet().removeAll(after.rules().aliases().keySet()));
  }

  /** After a failure, so that puts need not look for the names. */
  void release() {
    watches.forEach(
        (id, own) -> {
          var _ = editWatches(id, all -> own.forEach(all::remove), RELEASE_NANOS);
        });
  }

  private void watch(CollectionEntry entry, List<String> names) {
    long number = ThreadLocalRandom.current().nextLong();
    editWatches(entry.id(), all -> names.forEach(it -> all.putIfAbsent(it, number)), leftNanos())
        .join();
    var own = new HashMap<>(indices.known().latestOf(entry).spec().mapping().rules().watched());
    own.keySet().retainAll(names);
    watches.put(entry.id(), own);
  }

  /** One replica answers a search, and any other may have a put that was given up on. */
  private void level(CollectionEntry entry) {
    for (int i = 0; i < LEVELLINGS && leftNanos() > 0; i++) {
      Levelling done =
          indices
              .known()
              .latestOf(entry)
              .documents()
              .level(leftNanos())
              .exceptionally(_ -> null)
              .join();
      if (done != null && done.exhaustive()) {
        return;
      }
    }
    throw new ApiException(
        503,
        "unavailable_shards_exception",
        "a replica of [%s] does not answer, so its documents could not be checked: send the request again once all are up"
            .formatted(entry.name()));
  }

  private void requireFree(CollectionEntry entry, String name) {
    String id =
        new StoredValues(() -> indices.known().latestOf(entry), this::leftNanos).holderOf(name);
    if (id != null) {
      throw ApiException.badRequest(
          "[%s] cannot be an alias, since document [%s] of [%s] stores a value there: choose another name, or remove such values"
              .formatted(name, id, entry.name()));
    }
  }

  private CompletableFuture<Void> editWatches(
      int id, Consumer<Map<String, Long>> edit, long timeoutNanos) {
    return indices.access().remap(id, mapping -> withWatches(mapping, edit), timeoutNanos);
  }

  private static Mapping withWatches(Mapping mapping, Consumer<Map<String, Long>> edit) {
    var all = new HashMap<>(mapping.rules().watched());
    edit.accept(all);
    return all.equals(mapping.rules().watched())
        ? mapping
        : mapping.with(mapping.rules().watching(all));
  }

  private long leftNanos() {
    return deadlineNanos - System.nanoTime();
  }
}
