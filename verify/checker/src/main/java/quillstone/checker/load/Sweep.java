package quillstone.checker.load;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.checker.history.Event;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Search;
import quillstone.checker.history.Write;
import quillstone.checker.judge.Outcome;

/** Goes over every key of a healthy cluster, and records it as stuck if any cannot be served. */
public record Sweep(
    Clients clients, Mix mix, Supplier<List<Endpoint>> coordinators, Consumer<Event> history) {
  private static final int AT_ONCE = 8;
  private static final int ROUNDS = 12;
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(5);

  /** Puts every key, but for some that a later takedown should find never loaded. */
  public void putAll() throws InterruptedException {
    untilServed(
        "puts",
        first -> {
          List<Write> puts =
              keysFrom(first)
                  .filter(key -> key % Search.WIDE != 6)
                  .mapToObj(key -> mix.write(Write.Kind.PUT, key))
                  .toList();
          return via ->
              clients.write(via, puts).stream()
                  .allMatch(
                      status ->
                          status == 409
                              || status == 410
                              || Outcome.of(puts.getFirst(), status) == Outcome.ACKNOWLEDGED);
        });
  }

  /** Searches for every key. The judge learns from this which shard each is in. */
  public void searchAll() throws InterruptedException {
    untilServed(
        "complete searches",
        first -> {
          var all = Search.ofWholeBlock(first);
          return via -> clients.search(via, List.of(all)).getFirst().status() == 200;
        });
  }

  public void getAll() throws InterruptedException {
    untilServed(
        "GETs",
        first ->
            via ->
                clients.get(via, keysFrom(first).boxed().toList()).stream()
                    .allMatch(read -> read.status() == 200 || read.status() == 404));
  }

  /** Takes down one more key in each block. */
  public void takeDownSome() throws InterruptedException {
    untilServed(
        "takedowns",
        first -> {
          List<Write> takedown = List.of(mix.write(Write.Kind.TAKEDOWN, first + 3));
          return via -> clients.write(via, takedown).getFirst() == 200;
        });
  }

  /** Lists the takedowns until the list is whole, and every receipt passes the test. */
  public void listTakedownsUntil(String what, Predicate<Receipt> test) throws InterruptedException {
    Instant deadline = Instant.now().plus(BETWEEN_ROUNDS.multipliedBy(4 * ROUNDS));
    while (Instant.now().isBefore(deadline)) {
      Event.Listed list = clients.listTakedowns(coordinators.get().getFirst());
      if (list.whole() && list.receipts().stream().allMatch(test)) {
        return;
      }
      Thread.sleep(500);
    }
    history.accept(new Event.Stuck("no list of takedowns was " + what));
  }

  private static IntStream keysFrom(int first) {
    return IntStream.range(first, first + Search.WIDE);
  }

  private void untilServed(String what, IntFunction<Predicate<Endpoint>> requestFrom)
      throws InterruptedException {
    var served = new boolean[mix.keys() / Search.WIDE];
    var left = new AtomicInteger(served.length);
    var room = new Semaphore(AT_ONCE);
    for (int round = 0; round < ROUNDS && left.get() > 0; round++) {
      Thread.sleep(round == 0 ? Duration.ZERO : BETWEEN_ROUNDS);
      List<Endpoint> all = coordinators.get();
      try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int block : IntStream.range(0, served.length).filter(b -> !served[b]).toArray()) {
          Predicate<Endpoint> request = requestFrom.apply(block * Search.WIDE);
          Endpoint via = all.get((block + round) % all.size());
          room.acquire();
          senders.execute(
              () -> {
                try {
                  served[block] = request.test(via);
                  left.addAndGet(served[block] ? -1 : 0);
                } finally {
                  room.release();
                }
              });
        }
      }
    }
    if (left.get() > 0) {
      history.accept(new Event.Stuck(left + " blocks of keys got no " + what));
    }
  }
}
