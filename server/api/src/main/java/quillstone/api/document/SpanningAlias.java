package quillstone.api.document;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.EveryReplica;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;

/**
 * Checks writes through an alias against its other indices. A write reaches the write index alone,
 * since the others may be unrelated. So a delete is refused if the alias would go on showing the
 * document, and a put or an update if any of them has taken the id down. After a rollover, a delete
 * waits until no replica of the former write index can alone have a put.
 *
 * @param others the alias's other indices, with its filters
 */
record SpanningAlias(String alias, Index target, List<Index> others, LongSupplier clock) {
  private static final int READS_PER_ROUND = 2000;
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Indices.OFF_LOOP);

  /** The write is tried again, by the names as they are then. */
  private static final WriteResult ROLLING_OVER =
      WriteResult.failure(
          new Outcome.Refused(
              Outcome.Reason.INDEX_CHANGED, "the alias is rolling over: send it again"));

  private static final CompletableFuture<Map<Integer, WriteResult>> NONE =
      completedFuture(Map.of());

  /** A delete, or a write that may store a document. */
  record Intent(String id, boolean deletes, @Nullable String routing) {
    static Intent of(Write write) {
      return new Intent(write.id(), write.action() == Action.DELETE, write.routing());
    }

    static Intent toStore(String id) {
      return new Intent(id, false, null);
    }
  }

  /** For the writes that the name leads to the index. */
  static SpanningAlias of(IndexNames names, String name, Index index, LongSupplier clock) {
    return new SpanningAlias(name, index, names.besides(name, index), clock);
  }

  /**
   * By their places, the answers to those of the writes that must not be sent.
   *
   * @param timeouts gives the time for each round of reads
   */
  CompletableFuture<Map<Integer, WriteResult>> refusalsOf(
      List<Intent> writes, LongSupplier timeouts) {
    if (others.isEmpty()) {
      return NONE;
    }
    var refusals = new ConcurrentHashMap<Integer, WriteResult>();
    int size = Math.max(1, READS_PER_ROUND / others.size());
    CompletableFuture<Void> rounds = hearFormerWriteIndices(writes, timeouts, refusals);
    for (int from = 0; from < writes.size(); from += size) {
      var deletes = new HashMap<Integer, Intent>();
      var puts = new HashMap<Integer, Intent>();
      for (int i = from; i < Math.min(writes.size(), from + size); i++) {
        (writes.get(i).deletes() ? deletes : puts).put(i, writes.get(i));
      }
      rounds =
          rounds.thenComposeAsync(
              _ -> checkRound(deletes, puts, timeouts.getAsLong(), refusals), Indices.OFF_LOOP);
    }
    return rounds.thenApply(_ -> refusals);
  }

  private CompletableFuture<Void> hearFormerWriteIndices(
      List<Intent> writes, LongSupplier timeouts, Map<Integer, WriteResult> refusals) {
    int[] deletes =
        IntStream.range(0, writes.size()).filter(i -> writes.get(i).deletes()).toArray();
    var hearings = new ArrayList<CompletableFuture<Void>>();
    for (Index other : deletes.length == 0 ? List.<Index>of() : others) {
      if (requireNonNull(other.entry().aliases().get(alias)).awaitsHearing()) {
        if (other.entry().hasJustRolledOver()) {
          return CompletableFuture.runAsync(
              () -> IntStream.of(deletes).forEach(place -> refusals.put(place, ROLLING_OVER)),
              AFTER_A_PAUSE);
        }
        String risk = "alias [%s] would show after this delete".formatted(alias);
        hearings.add(
            EveryReplica.hear(other.entry(), other.documents(), timeouts.getAsLong(), risk));
      }
    }
    return CompletableFuture.allOf(hearings.toArray(CompletableFuture<?>[]::new))
        .exceptionally(
            unheard -> {
              var refusal = new WriteResult.Failed(ApiException.of(unheard));
              IntStream.of(deletes).forEach(place -> refusals.put(place, refusal));
              return null;
            });
  }

  /** One member of a lineage has all its takedowns, and the target has those of its own. */
  private CompletableFuture<Void> checkRound(
      Map<Integer, Intent> deletes,
      Map<Integer, Intent> puts,
      long timeoutNanos,
      Map<Integer, WriteResult> refusals) {
    var checks = new ArrayList<CompletableFuture<Void>>();
    var lineages = new HashSet<>(List.of(target.entry().lineage()));
    for (Index other : others) {
      if (!deletes.isEmpty()) {
        checks.add(check(other, !other.filter().isEmpty(), deletes, timeoutNanos, refusals));
      }
      if (!puts.isEmpty() && lineages.add(other.entry().lineage())) {
        checks.add(check(other, /* filtered= */ false, puts, timeoutNanos, refusals));
      }
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> check(
      Index other,
      boolean filtered,
      Map<Integer, Intent> writes,
      long timeoutNanos,
      Map<Integer, WriteResult> refusals) {
    List<Map.Entry<Integer, Intent>> listed = List.copyOf(writes.entrySet());
    List<String> ids = listed.stream().map(each -> each.getValue().id()).toList();
    CompletableFuture<List<Outcome>> read;
    try {
      read =
          filtered
              ? FilteredReads.get(other, ids, clock, timeoutNanos)
              : other.documents().getWithoutSources(ids, timeoutNanos);
    } catch (ApiException unusableFilter) {
      writes.keySet().forEach(place -> refusals.put(place, new WriteResult.Failed(unusableFilter)));
      return CompletableFuture.allOf();
    }
    return read.thenAcceptAsync(
        outcomes -> {
          for (int i = 0; i < listed.size(); i++) {
            WriteResult refusal = refusalOf(listed.get(i).getValue(), other, outcomes.get(i));
            if (refusal != null) {
              refusals.put(listed.get(i).getKey(), refusal);
            }
          }
        },
        Indices.OFF_LOOP);
  }

  private @Nullable WriteResult refusalOf(Intent write, Index other, Outcome read) {
    if (!(read instanceof Outcome.Found(Change held))) {
      return WriteResult.failure(read);
    }
    if (!write.deletes()) {
      return held.version().takenDown() ? takenDown(write.id(), other) : null;
    }
    return held.action() == Action.PUT && held.version().answersTo(write.routing())
        ? stillShown(write.id(), other)
        : null;
  }

  private WriteResult takenDown(String id, Index other) {
    return WriteResult.failure(
        new Outcome.Refused(
            Outcome.Reason.TAKEN_DOWN,
            "[%s] has been taken down in [%s], which alias [%s] stands for too. If this is another document, put it into [%s] by that name"
                .formatted(id, other.name(), alias, target.name())));
  }

  private WriteResult stillShown(String id, Index other) {
    return new WriteResult.Failed(
        ApiException.badRequest(
            "alias [%s] would go on showing [%s] from [%s], which is not its write index: delete it there first, or use _delete_by_query"
                .formatted(alias, id, other.name())));
  }
}
