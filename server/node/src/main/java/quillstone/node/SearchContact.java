package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Gate;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/**
 * Passes a coordinator's searches on, and knows from their answers whether it can search any shard.
 * One shard is enough: those that are down are down for every coordinator, and a partial answer is
 * better than none. Clients' searches count, so a coordinator that is merely full stays in contact.
 * So does one whose shards are merely slow, as they are then for every coordinator. Thread-safe.
 */
final class SearchContact implements Searches {
  /** Needs a fresh replica of each shard, as any search does, and gives it no work. */
  private static final Search ROLL_CALL = Search.top(new Query.MatchNone(), 1, Fetch.NOTHING);

  /** An answer is good for this long, which outlasts an election or a brief pause. */
  private static final long GOOD_NANOS = SECONDS.toNanos(2);

  /** A partial search takes all its time, so the first try is short. Both end within a second. */
  private static final long FIRST_TRY_NANOS = MILLISECONDS.toNanos(200);

  private static final long SECOND_TRY_NANOS = MILLISECONDS.toNanos(600);

  /** Slower shards count as gone. It outlasts a load balancer's check, so no check waits for it. */
  static final long PATIENT_TRY_NANOS = SECONDS.toNanos(4);

  private final Searches searches;
  private final LongSupplier clock;
  private volatile long coveredNanos;
  private CompletableFuture<Boolean> asking = completedFuture(false);
  private long askedNanos;
  private CompletableFuture<?> askingPatiently = completedFuture(null);

  /** Whether a patient try or a read has failed since a shard last answered a search. */
  private volatile boolean lost = true;

  SearchContact(Searches searches, LongSupplier clock) {
    this.searches = searches;
    this.clock = clock;
    coveredNanos = clock.getAsLong() - GOOD_NANOS;
    askedNanos = coveredNanos;
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    return noting(searches.search(search, fresh, deadlineNanos));
  }

  /** Learns from the answer to any search. */
  CompletableFuture<Answer> noting(CompletableFuture<Answer> search) {
    return search.whenComplete(
        (answer, _) -> {
          if (answer instanceof Answer.Found found
              && (!found.coverage().covered().isEmpty() || !found.coverage().partial())) {
            coveredNanos = clock.getAsLong();
            lost = false;
          }
        });
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  /** Asks every shard to answer a search for nothing. */
  CompletableFuture<Answer> callRoll(long timeoutNanos) {
    return search(ROLL_CALL, false, clock.getAsLong() + timeoutNanos);
  }

  /**
   * Whether some shard has just answered a search, or is merely slow to. If none has, it asks them.
   *
   * @param read says, within the time that it is given, whether some shard answers a read by id
   */
  synchronized CompletableFuture<Boolean> confirm(LongFunction<CompletableFuture<Boolean>> read) {
    if (isRecent()) {
      return completedFuture(true);
    }
    if (asking.isDone() && clock.getAsLong() - askedNanos >= FIRST_TRY_NANOS) {
      askedNanos = clock.getAsLong();
      asking =
          ask(FIRST_TRY_NANOS)
              .thenCompose(
                  reached ->
                      reached
                          ? completedFuture(true)
                          : read.apply(SECOND_TRY_NANOS)
                              .thenCombine(ask(SECOND_TRY_NANOS), this::judge));
    }
    return asking;
  }

  private boolean judge(boolean read, boolean searched) {
    if (searched) {
      return true;
    }
    if (read) {
      askPatiently();
    } else {
      lost = true;
    }
    return !lost;
  }

  private synchronized void askPatiently() {
    if (askingPatiently.isDone()) {
      askingPatiently = ask(PATIENT_TRY_NANOS).thenAccept(reached -> lost = !reached);
    }
  }

  private CompletableFuture<Boolean> ask(long timeoutNanos) {
    return callRoll(timeoutNanos).thenApply(_ -> isRecent());
  }

  private boolean isRecent() {
    return clock.getAsLong() - coveredNanos < GOOD_NANOS;
  }
}
