package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import quillstone.api.index.Index;
import quillstone.api.index.Indices;
import quillstone.api.query.QueryParser;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/**
 * Reads by id through a filtered alias. Only a replica can tell whether a document matches the
 * filter, so a search follows the read, and must find that very source. A search may see a write
 * that is not safe yet, so it hides a document only by finding that source outside the filter.
 */
final class FilteredReads {
  private static final Outcome CHANGED =
      new Outcome.Refused(
          Outcome.Reason.OVERLOADED, "the document changed while the alias's filter was applied");
  private static final Outcome UNCHECKED =
      new Outcome.Refused(
          Outcome.Reason.NO_MAJORITY, "the alias's filter could not be applied in time");

  /** Of a document that is written between the read and the search. */
  private static final int MAX_TRIES = 8;

  private static final Outcome NO_ROOM =
      new Outcome.Refused(
          Outcome.Reason.OVERLOADED, "too many large documents are being read through filters");

  /** It is of the heap, so a process has one. */
  private static final Allowance ROOM = Allowance.of(HeapShare.FILTERED_READS);

  /** So much is there for small documents while the node's reserve is short. */
  private static final long LEAST_ROOM_BYTES = 1 << 20;

  private final AtomicLong heldBytes = new AtomicLong();
  private final Index index;
  private final LongSupplier clock;
  private final long deadlineNanos;
  private final BiFunction<Change, Answer, Outcome> ifHidden;

  private FilteredReads(
      Index index,
      LongSupplier clock,
      long timeoutNanos,
      BiFunction<Change, Answer, Outcome> ifHidden) {
    this.index = index;
    this.clock = clock;
    this.deadlineNanos = clock.getAsLong() + timeoutNanos;
    this.ifHidden = ifHidden;
  }

  /** A document that the filter hides is absent. */
  static CompletableFuture<List<Outcome>> get(
      Index index, List<String> ids, LongSupplier clock, long timeoutNanos) {
    return new FilteredReads(index, clock, timeoutNanos, FilteredReads::asAbsent).get(ids);
  }

  /**
   * For an update, whose answer rests on the version of a hidden document too. It is told of those.
   */
  static CompletableFuture<List<Outcome>> get(
      Index index,
      List<String> ids,
      LongSupplier clock,
      long timeoutNanos,
      Consumer<String> hidden) {
    return new FilteredReads(
            index,
            clock,
            timeoutNanos,
            (read, _) -> {
              hidden.accept(read.key().id());
              return new Outcome.Found(read);
            })
        .get(ids);
  }

  private CompletableFuture<List<Outcome>> get(List<String> ids) {
    return get(ids, 1).whenComplete((_, _) -> ROOM.release(heldBytes.get()));
  }

  /**
   * Counts what was read, or else refuses every id. Their sizes play no part in that, since a
   * refusal would then give a hidden document away.
   */
  private List<Outcome> hold(List<Outcome> read) {
    if (ROOM.heldBytes() - heldBytes.get() >= Math.max(LEAST_ROOM_BYTES, ROOM.roomBytes())) {
      return Collections.nCopies(read.size(), NO_ROOM);
    }
    long bytes = 0;
    for (Outcome outcome : read) {
      bytes += outcome instanceof Outcome.Found(Change change) ? change.textBytes() : 0;
    }
    heldBytes.addAndGet(bytes);
    ROOM.take(bytes);
    return read;
  }

  private CompletableFuture<List<Outcome>> get(List<String> ids, int tries) {
    return readAndScreen(ids, deadlineNanos - clock.getAsLong())
        .thenComposeAsync(
            outcomes -> {
              List<String> changed =
                  IntStream.range(0, ids.size())
                      .filter(place -> outcomes.get(place).equals(CHANGED))
                      .mapToObj(ids::get)
                      .toList();
              if (changed.isEmpty()
                  || tries == MAX_TRIES
                  || clock.getAsLong() - deadlineNanos >= 0) {
                return completedFuture(outcomes);
              }
              return get(changed, tries + 1)
                  .thenApply(List::iterator)
                  .thenApply(
                      again ->
                          outcomes.stream()
                              .map(first -> first.equals(CHANGED) ? again.next() : first)
                              .toList());
            },
            Indices.OFF_LOOP);
  }

  private CompletableFuture<List<Outcome>> readAndScreen(List<String> ids, long leftNanos) {
    Query all = new Query.Ids(ids.stream().distinct().toList());
    Query shown =
        new QueryParser(index.spec().mapping(), System.currentTimeMillis())
            .limited(all, index.filter());
    Query hidden = new Query.Bool(List.of(all), List.of(), List.of(), List.of(shown), 0);
    BiFunction<Query, Long, CompletableFuture<Answer>> search =
        (query, dueNanos) ->
            index.searches().search(Search.top(query, ids.size(), Fetch.SOURCE), false, dueNanos);
    return index
        .documents()
        .get(ids, leftNanos / 2)
        .thenApply(this::hold)
        .thenCompose(
            outcomes ->
                outcomes.contains(NO_ROOM)
                    ? completedFuture(new Screen(outcomes, index.entry().id()))
                    : search
                        .apply(shown, deadlineNanos - leftNanos / 4)
                        .thenApply(
                            answer ->
                                new Screen(outcomes, index.entry().id())
                                    .by(answer, Outcome.Found::new)))
        .thenCompose(
            screen ->
                screen.outcomes.contains(CHANGED)
                    ? search
                        .apply(hidden, deadlineNanos)
                        .thenApply(
                            answer -> screen.by(answer, read -> ifHidden.apply(read, answer)))
                    : completedFuture(screen))
        .thenApply(screen -> screen.outcomes);
  }

  /** What an id with no document would get, so that a hidden one does not stand out. */
  private static Outcome asAbsent(Change hidden, Answer answer) {
    return answer instanceof Answer.Found found && !found.coverage().restoring().isEmpty()
        ? Outcome.Refused.notYetRestored()
        : new Outcome.Found(Change.absent(hidden.key()));
  }

  /**
   * What is known of the documents that were read. Each counts as changed until a search finds it.
   */
  private static final class Screen {
    final List<Outcome> outcomes;
    private final List<Outcome> read;
    private final int firstShard;

    Screen(List<Outcome> read, int firstShard) {
      this.firstShard = firstShard;
      this.read = read;
      outcomes = new ArrayList<>(read);
      outcomes.replaceAll(
          outcome ->
              outcome instanceof Outcome.Found(Change change) && change.action() == Action.PUT
                  ? CHANGED
                  : outcome);
    }

    Screen by(Answer answer, Function<Change, Outcome> ifFound) {
      ShardSet covered = ShardSet.EMPTY;
      var sources = new HashMap<String, byte[]>();
      if (answer instanceof Answer.Found found) {
        covered =
            found.coverage().covered().union(found.coverage().restoring()).shifted(firstShard);
        found.ranked().hits().forEach(hit -> sources.put(hit.id(), hit.source()));
      }
      for (int i = 0; i < read.size(); i++) {
        if (read.get(i) instanceof Outcome.Found(Change change)) {
          if (!covered.contains(change.key().shard())) {
            // An absent id too, or the refusal would give a hidden document away.
            outcomes.set(i, UNCHECKED);
          } else if (outcomes.get(i).equals(CHANGED)
              && Arrays.equals(sources.get(change.key().id()), change.body())) {
            outcomes.set(i, ifFound.apply(change));
          }
        }
      }
      return this;
    }
  }
}
