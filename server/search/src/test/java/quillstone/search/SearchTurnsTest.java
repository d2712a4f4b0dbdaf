package quillstone.search;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.testkit.Hang;

/** When a scheduler of one thread gives turns, by a clock that only its turns and rests move. */
class SearchTurnsTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final List<Long> restsMillis = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final SearchScheduler scheduler =
      new SearchScheduler(
          1,
          0.25,
          new SimpleMeterRegistry(),
          new SchedulerClock() {
            @Override
            public long nanos() {
              return nowNanos.get();
            }

            @Override
            public void rest(Condition until, long nanos) {
              restsMillis.add(NANOSECONDS.toMillis(nanos));
              nowNanos.addAndGet(nanos);
            }
          });

  /** A search of so many turns, each of the same length. */
  private class Search implements ScheduledWork {
    final List<Long> startsMillis = new CopyOnWriteArrayList<>();
    private final int kind;
    private final int turns;
    private final long turnMillis;
    private Runnable inEachTurn = () -> {};
    private boolean last;

    Search(int kind, int turns, long turnMillis) {
      this.kind = kind;
      this.turns = turns;
      this.turnMillis = turnMillis;
    }

    Search doing(Runnable action) {
      inEachTurn = action;
      return this;
    }

    Search endingTheTest() {
      last = true;
      return this;
    }

    @Override
    public Progress runFor(long nanos) {
      startsMillis.add(NANOSECONDS.toMillis(nowNanos.get()));
      nowNanos.addAndGet(MILLISECONDS.toNanos(turnMillis));
      if (startsMillis.size() < turns) {
        inEachTurn.run();
        return Progress.UNFINISHED;
      }
      if (last) {
        ended.complete(null);
      } else {
        inEachTurn.run();
      }
      return Progress.ANSWERED;
    }

    @Override
    public SearchKind kind() {
      return new SearchKind(0, 0, 0, kind);
    }

    @Override
    public long remainingNanos() {
      return MINUTES.toNanos(1);
    }

    @Override
    public boolean isDivisible() {
      return false;
    }

    @Override
    public void giveUp() {}

    @Override
    public void refuse() {
      ended.completeExceptionally(new AssertionError("a search was refused"));
    }
  }

  @AfterEach
  void close() {
    scheduler.close();
  }

  @Test
  void aCostlySearchNeverRestsWhileNoOtherComes() {
    var costly = new Search(1, 5, 2).endingTheTest();

    run(costly);

    assertThat(costly.startsMillis).containsExactly(0L, 2L, 4L, 6L, 8L);
    assertThat(restsMillis).isEmpty();
  }

  @ParameterizedTest(name = "a turn of {0} ms, a rest of {1} ms")
  @CsvSource({"2, 6", "5, 15", "100, 16"})
  void whileOthersComeItKeepsToItsShareOfACoreButRestsOnlyBriefly(long turn, long rest) {
    run(new Search(1, 4, turn).doing(() -> submit(new Search(0, 1, 0))).endingTheTest());

    assertThat(restsMillis).startsWith(rest, rest).containsOnly(rest);
  }

  @Test
  void aFloodOfCheapSearchesLeavesItATurnEveryFortyMillisecondsAfterItsRest() {
    var costly = new Search(1, 4, 2).endingTheTest();

    run(costly, flood());

    // Its first turn is an ordinary search's, and earns no rest.
    assertThat(costly.startsMillis).containsExactly(0L, 2 + 40L, 42 + 2 + 6 + 40L, 90 + 48L);
  }

  @Test
  void longStepsLeaveTheTurnsToOthersOnceTheyHaveOverrunTwo() {
    var release = new CompletableFuture<Void>();
    var paragraph = new Search(2, 11, 2).endingTheTest();
    List<Search> phrases = IntStream.range(0, 4).mapToObj(_ -> longSteps(release)).toList();
    try {
      run(phrases.get(0), phrases.get(1), phrases.get(2), phrases.get(3), paragraph);
    } finally {
      release.complete(null);
    }

    assertThat(phrases).allSatisfy(phrase -> assertThat(phrase.startsMillis).hasSize(2));
    assertThat(paragraph.startsMillis.getLast())
        .as("eight overruns, its own ten turns, and one rest while it was let in")
        .isLessThanOrEqualTo(8 * 50 + 10 * 2 + 16);
  }

  /** It overruns two turns by 50 ms. Then one step keeps its thread until the release. */
  private Search longSteps(CompletableFuture<Void> release) {
    return new Search(1, Integer.MAX_VALUE, 50) {
      @Override
      public boolean hasLongSteps() {
        return startsMillis.size() == 2;
      }

      @Override
      public Progress runFor(long nanos) {
        if (!hasLongSteps()) {
          return super.runFor(nanos);
        }
        release.join();
        return Progress.DROPPED;
      }
    };
  }

  /** Searches of a millisecond, each of which brings the next. */
  private Search flood() {
    return new Search(0, 1, 1).doing(() -> submit(flood()));
  }

  private void submit(Search... searches) {
    scheduler.submit(List.of(searches));
  }

  private void run(Search... searches) {
    submit(searches);
    ended.orTimeout(Hang.LIMIT.toMinutes(), MINUTES).join();
  }
}
