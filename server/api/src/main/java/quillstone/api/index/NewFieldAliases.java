package quillstone.api.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import quillstone.http.ApiException;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;

/**
 * Keeps a field alias from taking a name at which a document stores a value. No query could find
 * that value, so one that excludes by the name would match its document. It blocks.
 */
final class NewFieldAliases {
  private static final long UNDO_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Named(CollectionEntry index, String name) {}

  private final Indices indices;
  private final long deadlineNanos;
  private final List<Named> doubtful = new ArrayList<>(0);

  /** Throws unless the edit's new aliases have free names in all the indices. */
  NewFieldAliases(
      Indices indices,
      List<CollectionEntry> chosen,
      UnaryOperator<Mapping> edit,
      long timeoutNanos) {
    this.indices = indices;
    deadlineNanos = System.nanoTime() + timeoutNanos;
    for (CollectionEntry entry : chosen) {
      Mapping before = entry.spec().mapping();
      for (String name : edit.apply(before).rules().aliases().keySet()) {
        if (!before.rules().aliases().containsKey(name) && LateFields.mayBeStored(name, before)) {
          doubtful.add(new Named(entry, name));
        }
      }
    }
    requireFree();
  }

  /** After the edit, since writes could store the names until then. If one has, it is undone. */
  void confirm() {
    try {
      doubtful.stream().map(Named::index).distinct().forEach(this::level);
      requireFree();
    } catch (ApiException refusal) {
      for (Named alias : doubtful) {
        indices.access().remap(alias.index.id(), it -> without(alias.name, it), UNDO_NANOS).join();
      }
      throw refusal;
    }
  }

  /** One replica answers a search, and it may lack a put that was under way, or was given up on. */
  private void level(CollectionEntry entry) {
    boolean complete =
        indices
            .known()
            .latestOf(entry)
            .documents()
            .level(deadlineNanos - System.nanoTime())
            .handle((done, _) -> done != null && done.complete())
            .join();
    if (!complete) {
      throw new ApiException(
          503,
          "unavailable_shards_exception",
          "the replicas of [%s] have not confirmed each other's writes, so its documents could not be checked: send the request again"
              .formatted(entry.name()));
    }
  }

  private void requireFree() {
    for (Named alias : doubtful) {
      var values =
          new StoredValues(
              () -> indices.known().latestOf(alias.index), () -> deadlineNanos - System.nanoTime());
      String id = values.holderOf(alias.name);
      if (id != null) {
        throw ApiException.badRequest(
            "[%s] cannot be an alias, since document [%s] of [%s] stores a value there: choose another name, or remove such values"
                .formatted(alias.name, id, alias.index.name()));
      }
    }
  }

  private static Mapping without(String alias, Mapping mapping) {
    var others = new HashMap<>(mapping.rules().aliases());
    others.remove(alias);
    return mapping.with(mapping.rules().withAliases(others));
  }
}
