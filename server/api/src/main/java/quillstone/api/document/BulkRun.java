package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.BulkParser.Invalid;
import quillstone.api.document.BulkParser.Item;
import quillstone.api.document.BulkParser.Sendable;
import quillstone.api.document.BulkParser.Valid;
import quillstone.api.document.WriteResult.Failed;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Sends a bulk's valid items to their indices, and again those whose index changed before they
 * began.
 */
final class BulkRun {
  /** Of a bulk that mixes takedowns with other actions, this share of the time is theirs alone. */
  static final int TAKEDOWNS_DIVISOR = 4;

  private static final int MAX_STAGES = 16;

  private record Target(int index, String id) {}

  private final Indices indices;
  private final UpdateRoom room;
  private final Caller caller;
  private final List<Item> items;
  private final @Nullable WriteResult[] results;
  private final WriteTerms terms;
  private final LongSupplier clock;
  private final long startNanos;
  private final int[] stages;
  private int stage;
  private int outdated;
  private long reservedNanos;

  /** It replaces an item in the list if its name comes to stand for another index. */
  BulkRun(
      Indices indices,
      UpdateRoom room,
      Caller caller,
      LongSupplier clock,
      List<Item> items,
      WriteTerms terms) {
    this.indices = indices;
    this.room = room;
    this.caller = caller;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.items = items;
    this.terms = terms;
    results = new WriteResult[items.size()];
    stages = BulkStages.of(items, () -> indices.known());
  }

  /** Gives the results of the items that are valid in the end, in order. */
  CompletableFuture<List<WriteResult>> run() {
    long takedowns = IntStream.range(0, items.size()).filter(this::isTakedown).count();
    boolean mixed =
        takedowns > 0 && takedowns < items.stream().filter(Sendable.class::isInstance).count();
    reservedNanos = mixed ? terms.timeoutNanos() / TAKEDOWNS_DIVISOR : 0;
    CompletableFuture<Void> sent = send(1);
    int lastStage = Math.min(MAX_STAGES, Arrays.stream(stages).max().orElse(0));
    for (int next = 1; next <= lastStage; next++) {
      sent = sent.thenComposeAsync(_ -> sendNextStage(), Indices.OFF_LOOP);
    }
    return (mixed ? sent.thenComposeAsync(_ -> sendTakedownsAlone(), Indices.OFF_LOOP) : sent)
        .thenApply(_ -> Arrays.stream(results).filter(Objects::nonNull).toList());
  }

  /**
   * The other actions may have used up a takedown's time, or shared with it a room that was full.
   */
  private CompletableFuture<Void> sendTakedownsAlone() {
    List<Integer> places =
        IntStream.range(0, items.size())
            .filter(i -> isTakedown(i) && results[i] instanceof Failed failed && failed.isPassing())
            .boxed()
            .toList();
    // A patient bulk may have gone on for long, but has not progressed for the rest of a timeout.
    long leftNanos =
        Math.max(
            terms.patient() ? reservedNanos : 0,
            terms.timeoutNanos() - (clock.getAsLong() - startNanos));
    if (places.isEmpty() || leftNanos <= 0) {
      return completedFuture(null);
    }
    var again = new ArrayList<>(places.stream().map(items::get).toList());
    var alone = new BulkRun(indices, room, caller, clock, again, terms.withTimeout(leftNanos));
    return alone
        .send(1)
        .thenRun(
            () -> {
              for (int i = 0; i < places.size(); i++) {
                // A refusal of this try does not say that the first had no effect.
                WriteResult result = alone.results[i];
                if (result != null && (result.status() == 200 || result.status() == 500)) {
                  boolean wasLive =
                      results[places.get(i)] instanceof Failed first && first.wasLive();
                  results[places.get(i)] =
                      wasLive && result instanceof WriteResult.Acknowledged done
                          ? done.asLive()
                          : result;
                  items.set(places.get(i), again.get(i));
                }
              }
            });
  }

  /** An item that got 429 or 503 before it could be sent holds up the later ones of its id too. */
  private void refuseThoseBehindUnsent() {
    var unsent = new HashMap<String, Map<String, Failed>>();
    for (int i = 0; i < items.size(); i++) {
      if (items.get(i) instanceof Invalid bad && new Failed(bad.error()).isPassing()) {
        unsent
            .computeIfAbsent(bad.id(), _ -> new HashMap<>())
            .computeIfAbsent(bad.index(), _ -> new Failed(bad.error()).ofLaterActions());
      } else if (results[i] == null
          && items.get(i) instanceof Sendable later
          && !later.isTakedown()) {
        Map<String, Failed> byName = unsent.get(later.id());
        if (byName != null) {
          results[i] =
              Stream.concat(
                      Stream.of(later.index().name()),
                      later.index().entry().aliases().keySet().stream())
                  .map(byName::get)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
        }
      }
    }
  }

  private boolean isTakedown(int place) {
    return items.get(place) instanceof Sendable item && item.isTakedown();
  }

  private CompletableFuture<Void> sendNextStage() {
    stage++;
    for (int i = 0; stage == MAX_STAGES && i < stages.length; i++) {
      if (stages[i] > stage && results[i] == null) {
        results[i] =
            new Failed(
                ApiException.overloaded(
                    "the bulk takes this id from index to index too often: send the rest again"));
      }
    }
    return send(1);
  }

  private boolean isDue(int place) {
    return results[place] == null && stages[place] <= stage;
  }

  private CompletableFuture<Void> send(int tries) {
    CompletableFuture<Void> checked = checkAliases();
    boolean atOnce = tries == 1 && stage == 0 && checked.isDone();
    return checked.thenCompose(_ -> sendChecked(tries, atOnce));
  }

  /** See {@link SpanningAlias}. */
  private CompletableFuture<Void> checkAliases() {
    var placesByName = new LinkedHashMap<String, List<Integer>>();
    for (int i = 0; i < items.size(); i++) {
      if (isDue(i)
          && items.get(i) instanceof Sendable valid
          && !valid.isTakedown()
          && !valid.name().equals(valid.index().name())) {
        placesByName.computeIfAbsent(valid.name(), _ -> new ArrayList<>()).add(i);
      }
    }
    var checks = new ArrayList<CompletableFuture<?>>();
    placesByName.forEach(
        (name, places) ->
            checks.add(
                SpanningAlias.of(indices.known(), name, sendable(places.getFirst()).index(), clock)
                    .refusalsOf(
                        places.stream().map(this::intentAt).toList(),
                        () -> Math.max(1, leftNanos() / 2))
                    .thenAccept(
                        refusals -> refusals.forEach((i, no) -> results[places.get(i)] = no))));
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
  }

  private SpanningAlias.Intent intentAt(int place) {
    return items.get(place) instanceof Valid valid
        ? SpanningAlias.Intent.of(valid.write())
        : SpanningAlias.Intent.toStore(sendable(place).id());
  }

  /** A write that is to be sent again must not come after the later actions of its id. */
  private void refuseThoseBehindUnchecked() {
    var unchecked = new HashMap<Target, Failed>();
    for (int i = 0; i < items.size(); i++) {
      if (results[i] instanceof Failed failed && failed.isPassing()) {
        unchecked.computeIfAbsent(targetAt(i), _ -> failed.ofLaterActions());
      } else if (!unchecked.isEmpty()
          && results[i] == null
          && items.get(i) instanceof Sendable later
          && !later.isTakedown()) {
        results[i] = unchecked.get(targetAt(i));
      }
    }
  }

  private Target targetAt(int place) {
    return new Target(sendable(place).index().entry().id(), sendable(place).id());
  }

  private CompletableFuture<Void> sendChecked(int tries, boolean atOnce) {
    refuseThoseBehindUnchecked();
    refuseThoseBehindUnsent();
    var placesById = new LinkedHashMap<Integer, List<Integer>>();
    for (int i = 0; i < items.size(); i++) {
      if (isDue(i) && items.get(i) instanceof Sendable valid) {
        placesById.computeIfAbsent(valid.index().entry().id(), _ -> new ArrayList<>()).add(i);
      }
    }
    WriteTerms left =
        terms.withTimeout(atOnce ? terms.timeoutNanos() - reservedNanos : Math.max(1, leftNanos()));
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
      return new UpdateRounds(index, own, left, clock, room).run();
    }
    List<Write> writes = own.stream().map(item -> ((Valid) item).write()).toList();
    return index
        .documents()
        .write(writes, left)
        .thenApplyAsync(
            outcomes ->
                IntStream.range(0, writes.size())
                    .mapToObj(i -> WriteResult.of(writes.get(i), outcomes.get(i)))
                    .toList(),
            Indices.OFF_LOOP);
  }

  private CompletableFuture<Void> sendAgain(int tries) {
    refuseOutdatedBehindFailed();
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

  /** An item can fail after it was stored, if a swap cannot take it along. */
  private void refuseOutdatedBehindFailed() {
    var failures = new HashMap<Target, Failed>();
    for (int i = 0; i < items.size(); i++) {
      if (results[i] instanceof Failed failed && failed.isPassing()) {
        var target = targetAt(i);
        if (!failed.indexChanged()) {
          failures.computeIfAbsent(target, _ -> failed.ofLaterActions());
        } else if (!isTakedown(i)) {
          results[i] = failures.getOrDefault(target, failed);
        }
      }
    }
  }

  private boolean isOutdated(int place) {
    WriteResult result = results[place];
    return result != null && result.indexChanged();
  }

  private long leftNanos() {
    return terms.nanosLeftAfter(clock.getAsLong() - startNanos) - reservedNanos;
  }

  private Sendable sendable(int place) {
    return (Sendable) items.get(place);
  }
}
