package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.document.Outcome;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;

/**
 * Tells a load balancer whether a coordinator can serve: it has kept the deadline in searches of
 * its own, and shards still answer it. Thread-safe.
 */
final class ReadinessProbe {
  private static final long SEARCH_NANOS = MILLISECONDS.toNanos(225);

  /**
   * Together with the rounds, enough to take the real sockets, marks and segments out of the
   * interpreter, which runs a method for its first 200 calls.
   */
  private static final int SEARCHES_AT_ONCE = 8;

  /** So many rounds in a row must be complete in this time, which leaves room for real work. */
  private static final int QUICK_ROUNDS = 40;

  private static final long QUICK_NANOS = MILLISECONDS.toNanos(100);

  private static final long READ_NANOS = MILLISECONDS.toNanos(400);

  /**
   * Shards that are still missing this long after the last one came are taken to be down. A data
   * node of one core warms up for 12 s.
   */
  private static final long STRAGGLER_NANOS = SECONDS.toNanos(20);

  /** Enough that one of them is likely to be on nodes that are up. */
  private static final List<String> IDS =
      IntStream.range(0, 16).mapToObj(i -> "ready" + i).toList();

  private static final String NO_SHARD =
      "no shard answers this node: it is cut off from the cluster, or the data nodes are down";

  /** Reads documents by their ids. */
  interface Reader {
    CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos);
  }

  private final Reader documents;
  private final SearchContact searches;
  private final LongSupplier clock;
  private volatile String unready = "this node is warming up, and no shard has answered it yet";
  private volatile boolean rehearsed;

  ReadinessProbe(Reader documents, SearchContact searches, LongSupplier clock) {
    this.documents = documents;
    this.searches = searches;
    this.clock = clock;
  }

  /**
   * Waits for the shards, then searches them until that is quick, and blocks meanwhile. This opens
   * the connections and loads the code of the whole path, here and on the data nodes, at no
   * client's expense.
   *
   * @param longest how long it tries to be quick
   */
  void rehearse(Mapping mapping, Duration longest) {
    awaitShards();
    unready = "this node is warming up";
    var made = new RehearsalSearches(mapping);
    long began = clock.getAsLong();
    int quick = 0;
    while (quick < QUICK_ROUNDS && clock.getAsLong() - began < longest.toNanos()) {
      long sent = clock.getAsLong();
      // A write begins as a read does.
      var read = documents.get(IDS, READ_NANOS);
      boolean complete = searchOneRound(made, sent + SEARCH_NANOS);
      quick = complete && clock.getAsLong() - sent < QUICK_NANOS ? quick + 1 : 0;
      var _ = read.join();
      pauseUntil(complete ? sent : sent + QUICK_NANOS);
    }
    rehearsed = true;
  }

  /** Returns once every shard has answered, or some have and no more are coming. */
  private void awaitShards() {
    int most = 0;
    long grewNanos = 0;
    while (most == 0 || clock.getAsLong() - grewNanos < STRAGGLER_NANOS) {
      long sent = clock.getAsLong();
      if (searches.callRoll(SearchContact.PATIENT_TRY_NANOS).join() instanceof Answer.Found found) {
        Coverage coverage = found.coverage();
        if (!coverage.partial()) {
          return;
        }
        if (coverage.covered().size() > most) {
          most = coverage.covered().size();
          grewNanos = clock.getAsLong();
          unready =
              "this node is warming up, and only %d of %d shards have answered it yet"
                  .formatted(most, coverage.shardCount());
        }
      }
      pauseUntil(sent + QUICK_NANOS);
    }
  }

  /** Keeps searches that fail at once from spinning. */
  private void pauseUntil(long nanos) {
    LockSupport.parkNanos(nanos - clock.getAsLong());
  }

  private boolean searchOneRound(RehearsalSearches made, long deadlineNanos) {
    var answers =
        Stream.generate(() -> searches.search(made.next(), false, deadlineNanos))
            .limit(SEARCHES_AT_ONCE)
            .toList();
    boolean complete = true;
    for (CompletableFuture<Answer> answer : answers) {
      if (answer.join() instanceof Answer.Found found) {
        made.learnFrom(found);
        complete &= !found.coverage().partial();
      } else {
        complete = false;
      }
    }
    return complete;
  }

  private CompletableFuture<Boolean> readsById(long timeoutNanos) {
    return documents
        .get(IDS, timeoutNanos)
        .thenApply(outcomes -> outcomes.stream().anyMatch(Outcome.Found.class::isInstance));
  }

  /** Why the node should get no requests, if that is so. */
  CompletableFuture<Optional<String>> obstacle() {
    if (!rehearsed) {
      return completedFuture(Optional.of(unready));
    }
    return searches
        .confirm(this::readsById)
        .thenApply(reached -> reached ? Optional.empty() : Optional.of(NO_SHARD));
  }
}
