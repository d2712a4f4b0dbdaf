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
import quillstone.api.document.BulkParser.Valid;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.Caller;
import quillstone.model.document.Outcome;
import quillstone.model.document.WriteTerms;

/**
 * Sends a bulk's valid items to their indices, and again those whose index changed before they
 * began.
 */
final class BulkRun {
  private final Indices indices;
  private final Caller caller;
  private final List<Item> items;
  private final @Nullable Outcome[] outcomes;
  private final WriteTerms terms;
  private final LongSupplier clock;
  private final long startNanos;

  /** It replaces an item in the list if its name comes to stand for another index. */
  BulkRun(Indices indices, Caller caller, LongSupplier clock, List<Item> items, WriteTerms terms) {
    this.indices = indices;
    this.caller = caller;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.items = items;
    this.terms = terms;
    outcomes = new Outcome[items.size()];
  }

  /** Gives the outcomes of the items that are valid in the end, in order. */
  CompletableFuture<List<Outcome>> run() {
    return send(1).thenApply(_ -> Arrays.stream(outcomes).filter(Objects::nonNull).toList());
  }

  private CompletableFuture<Void> send(int tries) {
    var placesById = new LinkedHashMap<Integer, List<Integer>>();
    for (int i = 0; i < items.size(); i++) {
      if (outcomes[i] == null && items.get(i) instanceof Valid valid) {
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
                        && IntStream.range(0, outcomes.length).anyMatch(this::isOutdated)
                    ? completedFuture(tries + 1).thenComposeAsync(this::sendAgain, Indices.OFF_LOOP)
                    : completedFuture(null));
  }

  private CompletableFuture<Void> send(List<Integer> places, WriteTerms left) {
    return valid(places.getFirst())
        .index()
        .documents()
        .write(places.stream().map(place -> valid(place).write()).toList(), left)
        .thenAccept(
            done -> {
              for (int i = 0; i < places.size(); i++) {
                outcomes[places.get(i)] = done.get(i);
              }
            });
  }

  private CompletableFuture<Void> sendAgain(int tries) {
    IndexNames names = indices.known();
    for (int i = 0; i < items.size(); i++) {
      if (isOutdated(i)) {
        outcomes[i] = null;
        items.set(i, valid(i).lookedUpIn(names, caller));
      }
    }
    return send(tries);
  }

  private boolean isOutdated(int place) {
    Outcome outcome = outcomes[place];
    return outcome != null && outcome.isIndexChanged();
  }

  private long leftNanos() {
    return terms.timeoutNanos() - (terms.patient() ? 0 : clock.getAsLong() - startNanos);
  }

  private Valid valid(int place) {
    return (Valid) items.get(place);
  }
}
