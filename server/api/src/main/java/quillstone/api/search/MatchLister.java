package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Slice;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/**
 * Lists the matches of one search, by ordinary searches that any fresh replica may answer.
 *
 * <p>Invariant: a document that matches throughout is listed exactly once, however it is edited
 * meanwhile. Each run of shards is walked in the order of ids, which no edit changes, and the
 * search's own order is made here.
 */
final class MatchLister implements AutoCloseable {
  /** About what four cores list in five seconds, by id. See journal/scroll-lists.md. */
  static final int MAX_IDS = 2_000_000;

  static final Answer TOO_LARGE = new Answer.Rejected("the matches are too many to list");

  /** Its runs, and the pieces that they become, then take all of their share at most. */
  private static final long MAX_RUN_BYTES = HeapShare.READ_REQUESTS.bytes() / 2;

  private static final int ROUND_HITS = SearchParser.MAX_WINDOW;

  /** Rounds under way at once. Each has about 2 MB of hits. */
  private static final int LANES = 4;

  private final Searches index;
  private final Allowance room;
  private final LongSupplier deadlineNanos;
  private final Runnable onProgress;
  private final Search byId;
  private final int slices;
  private final SortedRuns runs;
  private final AtomicInteger nextSlice = new AtomicInteger();

  private volatile @Nullable Answer failure;
  private long heldBytes;

  /** The search's sort must end with the id. It is expected to have so many matches. */
  MatchLister(
      Searches index,
      int shards,
      Search search,
      long matches,
      Allowance room,
      LongSupplier deadlineNanos,
      Runnable onProgress) {
    this.index = index;
    this.room = room;
    this.deadlineNanos = deadlineNanos;
    this.onProgress = onProgress;
    List<SortKey> sort = search.sort();
    boolean idComesFirst = sort.getFirst().field().equals(SortKey.ID);
    List<SortKey> walked =
        idComesFirst
            ? List.of(sort.getFirst())
            : Stream.concat(Stream.of(sort.getLast()), sort.stream().limit(sort.size() - 1L))
                .toList();
    byId = search.uncounted().fetching(Fetch.NOTHING).sortedBy(walked);
    runs = new SortedRuns(idComesFirst ? walked : sort);
    // Every node sends a whole round of hits, so in a wide cluster each round asks only a few.
    int ownShards = Math.ceilDiv(shards, search.slice() == null ? 1 : search.slice().count());
    slices = Math.clamp(Math.ceilDiv(matches, ROUND_HITS), 1, ownShards);
  }

  /** Gives null once {@link #runs} has every match, or else the answer that stopped it. */
  CompletableFuture<@Nullable Answer> list() {
    return CompletableFuture.allOf(
            IntStream.range(0, LANES)
                .mapToObj(_ -> listSlices())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> failure);
  }

  SortedRuns runs() {
    return runs;
  }

  private CompletableFuture<Void> listSlices() {
    int part = nextSlice.getAndIncrement();
    if (part >= slices || failure != null) {
      return completedFuture(null);
    }
    Slice own = byId.slice() == null ? new Slice(0, 1) : byId.slice();
    Search slice =
        slices == 1 ? byId : byId.within(new Slice(own.id() * slices + part, own.count() * slices));
    return listOn(slice.paged(null, ROUND_HITS))
        .thenComposeAsync(_ -> listSlices(), Indices.OFF_LOOP);
  }

  private CompletableFuture<Void> listOn(Search round) {
    return index
        .search(round, false, deadlineNanos.getAsLong())
        .thenComposeAsync(
            answer -> {
              if (!(answer instanceof Answer.Found found) || found.coverage().partial()) {
                failure = answer;
                return completedFuture(null);
              }
              List<Hit> hits = found.ranked().hits();
              keep(hits, round.after());
              onProgress.run();
              return hits.size() < ROUND_HITS || failure != null
                  ? completedFuture(null)
                  : listOn(round.paged(hits.getLast().sortValues(), ROUND_HITS));
            },
            Indices.OFF_LOOP);
  }

  /** The last hit of the round before comes again if an edit has raised its other values. */
  private void keep(List<Hit> hits, @Nullable List<Value> after) {
    var fresh = new ArrayList<List<Value>>(hits.size());
    for (Hit hit : hits) {
      var values = new ArrayList<>(hit.sortValues());
      Value id = values.removeFirst();
      values.add(id);
      if (after == null || !id.equals(after.getFirst())) {
        fresh.add(values);
      }
    }
    charge(runs.add(fresh));
  }

  private synchronized void charge(long runBytes) {
    if (heldBytes / 2 + runBytes > MAX_RUN_BYTES) {
      failure = TOO_LARGE;
    } else if (room.tryTake(2 * runBytes, 0)) {
      heldBytes += 2 * runBytes;
    } else {
      failure = new Answer.Overloaded("too many large scrolls are opening: open fewer at once");
    }
  }

  /** Gives its room back. No round may be under way. */
  @Override
  public synchronized void close() {
    room.release(heldBytes);
    heldBytes = 0;
  }
}
