package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.control.Controllers;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.search.Answer;
import quillstone.model.search.Searches;

/**
 * Tells a load balancer whether a coordinator can serve: it has kept the deadline in searches of
 * its own, and it is in touch with the cluster. Thread-safe.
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

  /** Each of the two questions gets this long, and an answer is good for as long. */
  private static final long CONTACT_NANOS = MILLISECONDS.toNanos(400);

  /** Enough that one of them is likely to be on nodes that are up. */
  private static final List<String> IDS =
      IntStream.range(0, 16).mapToObj(i -> "ready" + i).toList();

  private final Controllers controllers;
  private final Documents documents;
  private final Searches searches;
  private volatile boolean rehearsed;
  private CompletableFuture<Boolean> inTouch = completedFuture(false);
  private long askedNanos = System.nanoTime() - CONTACT_NANOS;

  ReadinessProbe(Controllers controllers, Documents documents, Searches searches) {
    this.controllers = controllers;
    this.documents = documents;
    this.searches = searches;
  }

  /**
   * Searches the cluster until that is quick, and blocks meanwhile. This opens the connections and
   * loads the code of the whole path, here and on the data nodes, at no client's expense.
   *
   * @param longest after this, what is still missing is taken to be missing for every coordinator
   */
  void rehearse(Duration longest) {
    var made = new RehearsalSearches(controllers.state().archive().mapping());
    long began = System.nanoTime();
    int quick = 0;
    while (quick < QUICK_ROUNDS && System.nanoTime() - began < longest.toNanos()) {
      long sent = System.nanoTime();
      // A write begins as a read does.
      var read = documents.get(IDS, CONTACT_NANOS);
      boolean complete = searchOneRound(made, sent + SEARCH_NANOS);
      quick = complete && System.nanoTime() - sent < QUICK_NANOS ? quick + 1 : 0;
      var _ = read.join();
      LockSupport.parkNanos(complete ? 0 : QUICK_NANOS);
    }
    rehearsed = true;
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

  /** Why the node should get no requests, if that is so. */
  CompletableFuture<Optional<String>> obstacle() {
    if (!rehearsed) {
      return completedFuture(Optional.of("this node is warming up"));
    }
    return isInTouch()
        .thenApply(
            reached ->
                reached ? Optional.empty() : Optional.of("this node is cut off from the cluster"));
  }

  /** Searches go on without the controllers, so a majority of some shard's replicas will do. */
  private synchronized CompletableFuture<Boolean> isInTouch() {
    if (inTouch.isDone() && System.nanoTime() - askedNanos >= CONTACT_NANOS) {
      askedNanos = System.nanoTime();
      inTouch =
          controllers
              .read(CONTACT_NANOS)
              .thenApply(_ -> true)
              .exceptionallyCompose(_ -> reachesReplicas());
    }
    return inTouch;
  }

  private CompletableFuture<Boolean> reachesReplicas() {
    return documents
        .get(IDS, CONTACT_NANOS)
        .thenApply(outcomes -> outcomes.stream().anyMatch(Outcome.Found.class::isInstance));
  }
}
