package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.BulkParser.Sendable;
import quillstone.api.document.BulkParser.Updating;
import quillstone.api.document.BulkParser.Valid;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/**
 * Runs actions on one index among which are updates. An update is a read, and then a put on the
 * condition that nothing has changed. One that loses a race starts again, for as long as there is
 * time. One that changes nothing, or cannot follow what it read, goes the way of a write too, so no
 * answer rests on the read alone. One that names a filtered alias reads through that filter.
 *
 * <p>Each round takes the next update of an id, or all its other actions up to one, so the actions
 * of an id keep their order. One step runs at a time, on any thread but a core's loop.
 */
final class UpdateRounds {
  private static final int MOST_READS = 1000;

  /** No round begins with less than this share of the time, since it might end in a 500. */
  private static final int LAST_START_DIVISOR = 4;

  private static final Outcome NO_TIME =
      new Outcome.Refused(Reason.OVERLOADED, "the timeout passed before the action could begin");

  private static final byte[] NOTHING = {};

  private final Index index;
  private final List<? extends Sendable> items;
  private final WriteTerms terms;
  private final LongSupplier clock;
  private final UpdateRoom.Lease room;
  private final List<WriteResult> results;

  /** For each id, the places of its actions that have no final result yet. */
  private final Map<String, Queue<Integer>> waiting = new LinkedHashMap<>();

  /** The ids that this round has found outside the filters of their updates' aliases. */
  private final Set<String> hidden = ConcurrentHashMap.newKeySet();

  private int mostReads = MOST_READS;
  private long startNanos;
  private boolean progressed;
  private boolean failing;

  /**
   * A write of a round.
   *
   * @param shown what its answer will show of the source
   * @param objection an update's answer, if the write shows that what it read still stands
   */
  private record Step(int place, Write write, byte[] shown, @Nullable ApiException objection) {}

  UpdateRounds(
      Index index,
      List<? extends Sendable> items,
      WriteTerms terms,
      LongSupplier clock,
      UpdateRoom room) {
    this.room = room.new Lease();
    this.index = index;
    this.items = items;
    this.terms = terms;
    this.clock = clock;
    this.startNanos = clock.getAsLong();
    this.results = new ArrayList<>(Collections.nCopies(items.size(), WriteResult.failure(NO_TIME)));
    for (int place = 0; place < items.size(); place++) {
      waiting.computeIfAbsent(items.get(place).id(), _ -> new ArrayDeque<>(1)).add(place);
    }
  }

  CompletableFuture<List<WriteResult>> run() {
    var done = new CompletableFuture<List<WriteResult>>();
    runRounds(done);
    return done.whenComplete((_, _) -> room.close());
  }

  private void runRounds(CompletableFuture<List<WriteResult>> done) {
    if (waiting.isEmpty() || leftNanos() <= lastStartNanos()) {
      done.complete(results);
      return;
    }
    var _ =
        round()
            .thenRunAsync(() -> runRounds(done), Indices.OFF_LOOP)
            .exceptionally(
                failure -> {
                  done.completeExceptionally(failure);
                  return null;
                });
  }

  private CompletableFuture<Void> round() {
    var steps = new ArrayList<Step>();
    var updates = new ArrayList<Integer>();
    for (Queue<Integer> places : waiting.values()) {
      if (updates.size() == mostReads) {
        break;
      }
      if (items.get(places.element()) instanceof Updating) {
        updates.add(places.element());
      }
      for (int place : places) {
        if (!(items.get(place) instanceof Valid valid)) {
          break;
        }
        steps.add(new Step(place, valid.write(), NOTHING, null));
      }
    }
    return read(updates)
        .thenCompose(
            read -> {
              long bytes = bytesToMerge(updates, read);
              return room.tryHold(bytes)
                  ? completedFuture(read)
                      .thenComposeAsync(
                          held -> mergeAndWrite(updates, held, steps), Indices.OFF_LOOP)
                  // What was read is dropped, since nothing counts it. The next round has the room.
                  : CompletableFuture.runAsync(
                      () -> room.await(bytes, leftNanos() - lastStartNanos()), Indices.OFF_LOOP);
            });
  }

  private CompletableFuture<List<Outcome>> read(List<Integer> updates) {
    hidden.clear();
    // A shard that does not answer must leave the others time for their puts.
    long nanos = leftNanos() / 2;
    var outcomes = new ConcurrentHashMap<Integer, Outcome>();
    var reads = new ArrayList<CompletableFuture<Void>>();
    for (List<Integer> places :
        updates.stream().collect(groupingBy(place -> items.get(place).index().filter())).values()) {
      Index named = items.get(places.getFirst()).index();
      List<String> ids = places.stream().map(place -> items.get(place).id()).toList();
      try {
        reads.add(
            (named.filter().isEmpty()
                    ? named.documents().get(ids, nanos)
                    : FilteredReads.get(named, ids, clock, nanos, hidden::add))
                .thenAccept(
                    read -> {
                      for (int i = 0; i < places.size(); i++) {
                        outcomes.put(places.get(i), read.get(i));
                      }
                    }));
      } catch (ApiException unusableFilter) {
        places.forEach(place -> end(place, new WriteResult.Failed(unusableFilter)));
        updates.removeAll(Set.copyOf(places));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> updates.stream().map(outcomes::get).toList());
  }

  /** Each source and its successor, and the work on one at a time. */
  private long bytesToMerge(List<Integer> updates, List<Outcome> read) {
    long sources = 0;
    long work = 0;
    for (int i = 0; i < updates.size(); i++) {
      if (read.get(i) instanceof Outcome.Found(Change change)) {
        sources += change.body().length;
        work = Math.max(work, updateAt(updates.get(i)).workingBytes(change.body().length));
      }
    }
    return 2 * sources + work;
  }

  private CompletableFuture<Void> mergeAndWrite(
      List<Integer> updates, List<Outcome> read, List<Step> steps) {
    for (int i = 0; i < updates.size(); i++) {
      follow(updates.get(i), read.get(i), updates.size(), steps);
    }
    // The coordinator counts the writes from here on.
    room.endMerging();
    return write(steps);
  }

  private Update updateAt(int place) {
    return ((Updating) items.get(place)).update();
  }

  private void follow(int place, Outcome read, int readTogether, List<Step> steps) {
    switch (read) {
      case Outcome.Found(Change change) -> merge(place, change, steps);
      // The documents may be too large to be read together.
      case Outcome.Refused(Reason reason, _) when reason == Reason.OVERLOADED && readTogether > 1 ->
          mostReads = readTogether / 2;
      default -> end(place, WriteResult.failure(read));
    }
  }

  private void merge(int place, Change read, List<Step> steps) {
    Update update = updateAt(place);
    if (hidden.contains(update.id())) {
      steps.add(new Step(place, Write.checking(read.head()), NOTHING, update.refusalIfHidden()));
      return;
    }
    try {
      Write merged = update.putAfter(read);
      Write put =
          merged.isKeeping()
              ? merged
              : TimedAnalysis.run(
                  terms.requester(), this::nanosToAnalyze, () -> new Writes(index).checked(merged));
      byte[] shown = update.shownOf(put.body(), index.spec().mapping());
      if (!room.tryShow(shown.length)) {
        throw ApiException.overloaded("the answer has no room for more sources: send this again");
      }
      steps.add(new Step(place, put, shown, null));
    } catch (ApiException error) {
      var failed = new WriteResult.Failed(error);
      if (failed.isPassing()) {
        end(place, failed);
      } else {
        steps.add(new Step(place, Write.checking(read.head()), NOTHING, error));
      }
    }
  }

  private CompletableFuture<Void> write(List<Step> steps) {
    return index
        .documents()
        .write(steps.stream().map(Step::write).toList(), terms.withTimeout(leftNanos()))
        .thenAcceptAsync(
            outcomes -> {
              for (int i = 0; i < steps.size(); i++) {
                written(steps.get(i), outcomes.get(i));
              }
              if (terms.patient() && progressed && !failing) {
                startNanos = clock.getAsLong();
              }
              progressed = false;
            },
            Indices.OFF_LOOP);
  }

  private void written(Step step, Outcome outcome) {
    WriteResult result =
        step.objection != null && outcome instanceof Outcome.Found
            ? new WriteResult.Failed(step.objection)
            : WriteResult.of(step.write, outcome).showing(step.shown);
    if (result instanceof WriteResult.Failed) {
      room.unshow(step.shown.length);
    }
    if (items.get(step.place) instanceof Updating
        && outcome instanceof Outcome.Refused(Reason reason, _)
        && reason == Reason.VERSION_CONFLICT) {
      results.set(step.place, result); // It stands only if time runs out.
    } else {
      end(step.place, result);
    }
  }

  /** If the action has failed for the moment, only takedowns of its id go on. */
  private void end(int place, WriteResult result) {
    record(place, result);
    if (result instanceof WriteResult.Failed failed && failed.isPassing()) {
      failing = true;
      WriteResult refusal = failed.ofLaterActions();
      for (int later :
          List.copyOf(waiting.getOrDefault(items.get(place).id(), new ArrayDeque<>()))) {
        if (!items.get(later).isTakedown()) {
          record(later, refusal);
        }
      }
    }
  }

  private void record(int place, WriteResult result) {
    results.set(place, result);
    progressed = true;
    String id = items.get(place).id();
    Queue<Integer> places = waiting.get(id);
    if (places != null && places.remove(place) && places.isEmpty()) {
      waiting.remove(id);
    }
  }

  private long nanosToAnalyze() {
    return terms.patient() ? Long.MAX_VALUE : leftNanos();
  }

  private long lastStartNanos() {
    return terms.timeoutNanos() / LAST_START_DIVISOR;
  }

  private long leftNanos() {
    return terms.timeoutNanos() - (clock.getAsLong() - startNanos);
  }
}
