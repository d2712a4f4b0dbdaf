package quillstone.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.index.io.ReadWatcher;
import quillstone.model.search.Task;
import quillstone.testkit.Hang;

class SearchSchedulerTest {
  private final AtomicInteger givenUp = new AtomicInteger();

  @Test
  void endlessSearchesStarveNoOthersAndTakeAQuarterOfTheThreads() throws InterruptedException {
    var running = new AtomicInteger();
    var mostRunning = new AtomicInteger();
    var laterTurns = new CountDownLatch(10_000);
    var cheap = new CountDownLatch(1000);
    try (var scheduler = new SearchScheduler(8, 2, new SimpleMeterRegistry())) {
      for (int i = 0; i < 50; i++) {
        var turns = new AtomicInteger();
        scheduler.submit(
            work(
                () -> {
                  if (turns.getAndIncrement() > 0) {
                    mostRunning.accumulateAndGet(running.incrementAndGet(), Math::max);
                    laterTurns.countDown();
                    running.decrementAndGet();
                  }
                  return false;
                }));
      }
      for (long left = cheap.getCount(); left > 0; left--) {
        scheduler.submit(
            work(
                () -> {
                  cheap.countDown();
                  return true;
                }));
      }
      for (CountDownLatch latch : List.of(cheap, laterTurns)) {
        assertThat(latch.await(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }
    }

    assertThat(mostRunning).hasValueBetween(1, 2);
    assertThat(givenUp).as("declined at the close").hasValue(50);
  }

  /** So little waits behind it that no second thread is woken at first. */
  @Test
  void aDearSearchDoesNotKeepTheRestOfItsBatchWaiting() throws InterruptedException {
    var cheap = new CountDownLatch(1);
    var stop = new AtomicBoolean();
    BooleanSupplier dear =
        () -> {
          var budget = new CpuBudget();
          budget.startTurn(TimeUnit.HOURS.toNanos(1));
          while (cheap.getCount() > 0 && !stop.get() && !budget.isSpent()) {
            Thread.onSpinWait();
          }
          return true;
        };
    BooleanSupplier behind =
        () -> {
          cheap.countDown();
          return true;
        };
    try (var scheduler = new SearchScheduler(8, 2, new SimpleMeterRegistry())) {
      scheduler.submit(List.of(work(dear).getFirst(), work(behind).getFirst()));
      boolean wasServed = cheap.await(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS);
      stop.set(true);

      assertThat(wasServed).isTrue();
    }
  }

  @Test
  void aQuietNodeRunsThePartsOfALongSearchAtOnce() throws InterruptedException {
    var together = new Phaser(4);
    var done = new CountDownLatch(4);
    BooleanSupplier part =
        () -> {
          together.arriveAndAwaitAdvance();
          done.countDown();
          return true;
        };
    var whole = (FakeWork) work(() -> false).getFirst();
    try (var scheduler = new SearchScheduler(8, 2, new SimpleMeterRegistry())) {
      scheduler.submit(List.of(whole.splittingInto(work(part).getFirst())));
      boolean inTime = done.await(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS);
      together.forceTermination();

      assertThat(inTime).isTrue();
    }
    assertThat(givenUp).hasValue(0);
  }

  @Test
  void aSpareThreadWorksOnlyWhileAnotherWaitsForTheDisk() throws Exception {
    var stoodIn = new CompletableFuture<Thread>();
    var read = new CompletableFuture<Thread>();
    var next = new CompletableFuture<Thread>();
    BooleanSupplier reading =
        () -> {
          ReadWatcher.current().begin(/* likelyCached= */ false);
          var _ = stoodIn.join();
          ReadWatcher.current().end();
          return read.complete(Thread.currentThread());
        };
    BooleanSupplier meanwhile =
        () -> {
          stoodIn.complete(Thread.currentThread());
          Thread regular = read.join();
          while (regular.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          return true;
        };
    try (var scheduler = new SearchScheduler(1, 1, new SimpleMeterRegistry())) {
      scheduler.submit(
          Stream.of(reading, meanwhile, () -> next.complete(Thread.currentThread()))
              .map(each -> work(each).getFirst())
              .toList());

      assertThat(next.get(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS))
          .isEqualTo(read.join())
          .isNotEqualTo(stoodIn.join());
    }
  }

  @Test
  void aLateReportOfAnUnreadablePageDoesNotStopTheNode() {
    var uncaught = new CompletableFuture<Optional<Throwable>>();
    try (var scheduler = new SearchScheduler(1, 1, new SimpleMeterRegistry())) {
      scheduler.submit(
          work(
              () -> {
                // A node's own handler ends the process.
                Thread.currentThread()
                    .setUncaughtExceptionHandler((_, e) -> uncaught.complete(Optional.of(e)));
                throw new InternalError("a fault in an unsafe memory access");
              }));
      scheduler.submit(work(() -> uncaught.complete(Optional.empty())));

      assertThat(uncaught.orTimeout(Hang.LIMIT.toSeconds(), TimeUnit.SECONDS).join()).isEmpty();
    }
  }

  @Test
  void surveysGoFirstAndOthersKeepTheirOrder() {
    SearchKind measuring = SearchKind.of(new Task.Measure(List.of()), 1, 0);
    ScheduledWork survey =
        new FakeWork(measuring, () -> 0, () -> ScheduledWork.Progress.ANSWERED, () -> {});
    ScheduledWork first = work(() -> true).getFirst();
    ScheduledWork second = work(() -> false).getFirst();
    var arrivals = new ArrivalQueue();
    List.of(first, survey, second).forEach(arrivals::add);

    assertThat(Stream.generate(arrivals::remove).limit(3)).containsExactly(survey, first, second);
  }

  @Test
  void aHedgePassesTheQueue() {
    ScheduledWork waiting = work(() -> true).getFirst();
    ScheduledWork hedge =
        new FakeWork(
            waiting.kind(), true, () -> 0, () -> ScheduledWork.Progress.ANSWERED, () -> {}, null);
    var arrivals = new ArrivalQueue();
    List.of(waiting, hedge).forEach(arrivals::add);

    assertThat(Stream.generate(arrivals::remove).limit(2)).containsExactly(hedge, waiting);
  }

  private List<ScheduledWork> work(BooleanSupplier turn) {
    return List.of(
        new FakeWork(
            new SearchKind(0, 0, 0, 0),
            () -> Long.MAX_VALUE,
            () ->
                turn.getAsBoolean()
                    ? ScheduledWork.Progress.ANSWERED
                    : ScheduledWork.Progress.UNFINISHED,
            givenUp::incrementAndGet));
  }
}
