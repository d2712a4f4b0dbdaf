package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.BulkParser.Item;
import quillstone.api.document.BulkParser.Sendable;
import quillstone.api.document.BulkParser.Valid;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.Caller;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Sends a bulk's valid items to their indices, and again those whose index changed before they
 * began.
 */
final class BulkRun {
  private final Indices indices;
  private final Caller caller;
  private final List<Item> items;
  private final @Nullable WriteResult[] results;
  private final WriteTerms terms;
  private final LongSupplier clock;
  private final long startNanos;
  private int outdated;

  /** It replaces an item in the list if its name comes to stand for another index. */
  BulkRun(Indices indices, Caller caller, LongSupplier clock, List<Item> items, WriteTerms terms) {
    this.indices = indices;
    this.caller = caller;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.items = items;
    this.terms = terms;
    results = new WriteResult[items.size()];
  }

  /** Gives the results of the items that are valid in the end, in order. */
  CompletableFuture<List<WriteResult>> run() {
    return send(1).thenApply(_ -> Arrays.stream(results).filter(Objects::nonNull).toList());
  }

  private CompletableFuture<Void> send(int tries) {
    var placesById = new LinkedHashMap<Integer, List<Integer>>();
    for (int i = 0; i < items.size(); i++) {
      if (results[i] == null && items.get(i) instanceof Sendable valid) {
        placesById.computeIfAbsent(valid.index().entry().id(), _ -> new ArrayList<>()).add(i);
      }
    }
    WriteTerms left = tries == 1 ? terms : terms.withTimeout(leftNanos());
    return CompletableFuture.allOf(
            placesById.values().stream()
                .map(places -> send(places, left))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                tries < Indices.MAX_TRIES
                        && leftNanos() > 0
                        && IntStream.range(0, results.length).anyMatch(this::isOutdated)
                    ? completedFuture(tries + 1).thenComposeAsync(this::sendAgain, Indices.OFF_LOOP)
                    : completedFuture(null));
  }

  private CompletableFuture<Void> send(List<Integer> places, WriteTerms left) {
    return resultsOf(places.stream().map(this::sendable).toList(), left)
        .thenAccept(
            done -> {
              for (int i = 0; i < places.size(); i++) {
                results[places.get(i)] = done.get(i);
              }
            });
  }

  private CompletableFuture<List<WriteResult>> resultsOf(List<Sendable> own, WriteTerms left) {
    Index index = own.getFirst().index();
    if (!own.stream().allMatch(Valid.class::isInstance)) {
      return new UpdateRounds(index, own, left, clock).run();
    }
    List<Write> writes = own.stream().map(item -> ((Valid) item).write()).toList();
    return index
        .documents()
        .write(writes, left)
        .thenApplyAsync(
            outcomes ->
                IntStream.range(0, writes.size())
                    .mapToObj(i -> WriteResult.of(writes.get(i).action(), outcomes.get(i)))
                    .toList(),
            Indices.OFF_LOOP);
  }

  private CompletableFuture<Void> sendAgain(int tries) {
    IndexNames names = indices.known();
    int before = outdated;
    outdated = 0;
    for (int i = 0; i < items.size(); i++) {
      if (isOutdated(i)) {
        outdated++;
        results[i] = null;
        items.set(i, sendable(i).lookedUpIn(names, caller));
      }
    }
    // Updates come in rounds, each of which may bring new fields.
    return send(outdated < before ? 2 : tries);
  }

  private boolean isOutdated(int place) {
    WriteResult result = results[place];
    return result != null && result.indexChanged();
  }

  private long leftNanos() {
    return terms.nanosLeftAfter(clock.getAsLong() - startNanos);
  }

  private Sendable sendable(int place) {
    return (Sendable) items.get(place);
  }
}
