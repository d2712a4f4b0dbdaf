package quillstone.api.index;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import quillstone.api.query.AliasFilters;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Has the documents of an {@linkplain LateFields#inherited inherited} index tell whether a field by
 * which an alias excludes is late, and holds back that alias's searches until they have.
 *
 * <p>A verdict goes on record. It is kept here too, since the controllers take none until every
 * node is upgraded. Thread-safe.
 */
final class InheritedFields {
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Key(int index, String field) {}

  private final Indices indices;

  /** Each says whether its field is late. */
  private final Map<Key, CompletableFuture<Boolean>> verdicts = new ConcurrentHashMap<>();

  InheritedFields(Indices indices) {
    this.indices = indices;
  }

  /** The index, with searches that wait for the verdicts which its filter needs. */
  Index guarded(Index index) {
    if (!needsGuard(index.entry(), index.filter())) {
      return index;
    }
    Searches plain = index.searches();
    var clear = new AtomicBoolean();
    return index.searchedBy(
        new Searches() {
          @Override
          public CompletableFuture<Answer> search(
              Search search, boolean fresh, long deadlineNanos) {
            if (clear.get()) {
              return plain.search(search, fresh, deadlineNanos);
            }
            return clearance(index.entry(), index.filter())
                .thenRun(() -> clear.set(true))
                .thenApply(_ -> true)
                .completeOnTimeout(
                    false, (deadlineNanos - System.nanoTime()) / 2, TimeUnit.NANOSECONDS)
                .thenCompose(
                    inTime ->
                        inTime
                            ? plain.search(search, fresh, deadlineNanos)
                            : failedFuture(stillChecking(index)));
          }

          @Override
          public Gate gate() {
            return plain.gate();
          }
        });
  }

  /** Begins the checks that aliases need, so that their searches need not wait. */
  void review(CollectionCatalog catalog) {
    for (CollectionEntry entry : catalog.entries()) {
      for (Alias alias : entry.aliases().values()) {
        if (entry.isOpen() && needsGuard(entry, alias.filter())) {
          var _ = clearance(entry, alias.filter());
        }
      }
    }
  }

  private static boolean needsGuard(CollectionEntry entry, String filter) {
    Mapping mapping = entry.spec().mapping();
    LateFields stored = mapping.rules().late();
    return !filter.isEmpty()
        && !mapping.added().isEmpty()
        && (stored == null ? mapping.rules().heedsUnknown() : stored.inherited());
  }

  /** Fails if a field by which the filter excludes proves to be late. */
  private CompletableFuture<Void> clearance(CollectionEntry entry, String filter) {
    Mapping mapping = entry.spec().mapping();
    var steps = new ArrayList<CompletableFuture<Void>>(0);
    for (String name : AliasFilters.exclusionsOf(mapping, filter)) {
      for (String source : LateFields.of(mapping).unchecked(name, mapping)) {
        steps.add(
            verdictOn(entry, source)
                .thenAccept(
                    late -> {
                      if (late) {
                        throw AliasFilters.excludesByLate(name, source);
                      }
                    }));
      }
    }
    return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> verdictOn(CollectionEntry entry, String field) {
    return verdicts.compute(
        new Key(entry.id(), field),
        (_, known) ->
            known == null || known.isCompletedExceptionally()
                ? CompletableFuture.supplyAsync(() -> isLate(entry, field), Indices.OFF_LOOP)
                : known);
  }

  private boolean isLate(CollectionEntry entry, String field) {
    Supplier<Index> index = () -> indices.known().latestOf(entry);
    var heard =
        EveryReplica.hear(
            entry,
            index.get().documents(),
            STEP_NANOS,
            "has an unindexed value of [" + field + "]");
    boolean wasHeard = heard.handle((_, failure) -> failure == null).join();
    boolean late = new StoredValues(index, () -> Long.MAX_VALUE).lacksValuesOf(field);
    if (!late && !wasHeard) {
      throw ApiException.of(heard.exceptionNow());
    }
    var _ =
        indices.access().remap(entry.id(), it -> LateFields.checked(it, field, late), STEP_NANOS);
    return late;
  }

  private static ApiException stillChecking(Index index) {
    return new ApiException(
        503,
        "unavailable_shards_exception",
        "[%s] is from an earlier release, and its documents are being checked for values by which this alias excludes: send the request again"
            .formatted(index.name()));
  }
}
