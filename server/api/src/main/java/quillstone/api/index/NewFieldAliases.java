package quillstone.api.index;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import quillstone.http.ApiException;
import quillstone.model.document.Documents;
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
          hearAll(entry);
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

  private void hearAll(CollectionEntry entry) {
    Documents documents = indices.known().latestOf(entry).documents();
    try {
      EveryReplica.hear(entry, documents, leftNanos(), "stores a value at the alias's name").join();
    } catch (CompletionException unheard) {
      throw ApiException.of(unheard);
    }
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
