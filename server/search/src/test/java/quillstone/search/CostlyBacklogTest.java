package quillstone.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.search.ScheduledWork.Progress;

class CostlyBacklogTest {
  private static final long MS = 1_000_000;
  private static final long FIRST_TURN = 4 * MS;

  private final CostlyBacklog backlog = new CostlyBacklog();
  private long now = -7_000 * MS;

  @Test
  void aKindSkipsItsFirstTurnOnlyWhileItsSearchesAreCostly() {
    assertThat(backlog.suspects(work(80, 225).kind())).as("not plain").isTrue();
    SearchKind kind = work(20, 225).kind();
    for (int i = 0; i < 3; i++) {
      assertThat(backlog.suspects(kind)).isFalse();
      assertThat(backlog.offer(work(20, 225), FIRST_TURN, now)).isTrue();
      turn(Progress.ANSWERED);
    }
    assertThat(backlog.suspects(kind)).isTrue();
    assertThat(backlog.suspects(work(3, 225).kind())).isFalse();

    assertThat(backlog.offer(work(20, 225), 0, now)).isTrue();
    turn(Progress.ANSWERED);
    assertThat(backlog.suspects(kind)).isFalse();
  }

  @Test
  void aFloodTakesOnlyItsKindsTurns() {
    IntStream.range(0, 50).forEach(_ -> backlog.offer(work(80, 225), 0, now));
    ScheduledWork other = work(3, 225);
    assertThat(backlog.offer(other, 0, now)).isTrue();

    assertThat(IntStream.range(0, 10).mapToObj(_ -> turn(Progress.UNFINISHED)))
        .filteredOn(other::equals)
        .hasSize(5);
  }

  @Test
  void aKindThatKeepsRunningLateIsLetInOneAtATimeUntilItIsForgotten() {
    flood();

    assertThat(admitted(80, 225)).isEqualTo(1);
    assertThat(admitted(80, 30_000)).as("with a long timeout").isEqualTo(10);
    assertThat(admitted(3, 225)).as("of another kind").isEqualTo(10);
    now += 6_000 * MS;
    assertThat(admitted(80, 225)).isEqualTo(10);
  }

  @Test
  void aFewLateSearchesKeepNoneOut() {
    runLate(3);
    assertThat(admitted(80, 225)).isEqualTo(10);
  }

  @Test
  void aStallKeepsNoneOutHoweverManyItMakesLate() {
    runLate(50);
    runLate(50);
    assertThat(admitted(80, 225)).isEqualTo(10);
  }

  @Test
  void searchesThatAColdNodeAnswersSlowlyKeepNoneOut() {
    for (int round = 0; round < 10; round++) {
      assertThat(admitted(80, 225)).isEqualTo(10);
      now += 200 * MS;
      IntStream.range(0, 10).forEach(_ -> turn(Progress.UNFINISHED));
      IntStream.range(0, 10).forEach(_ -> turn(Progress.ANSWERED));
    }
  }

  @Test
  void aKindWhoseOtherSearchesAreCheapKeepsNoneOut() {
    for (int round = 0; round < 10; round++) {
      runLate(2);
      backlog.noteCheap(work(80, 225).kind());
    }
    assertThat(admitted(80, 225)).isEqualTo(10);
  }

  @Test
  void eachAnswerInTimeLetsOneMoreIn() {
    flood();
    assertThat(admitted(80, 225)).isEqualTo(1);
    turn(Progress.ANSWERED);
    assertThat(admitted(80, 225)).isEqualTo(2);
  }

  @Test
  void aLateSearchIsHopelessOnlyIfItKeepsOthersOut() {
    flood();
    assertThat(backlog.offer(work(80, 225), 0, now)).isTrue();
    CostlyBacklog.Entry entry = backlog.next();
    now += 200 * MS;
    assertThat(backlog.isHopeless(entry)).isFalse();
    assertThat(admitted(80, 225)).isZero();
    assertThat(backlog.isHopeless(entry)).isTrue();
  }

  @Test
  void aClientThatSendsOneAfterAnotherIsNeverRefused() {
    for (int i = 0; i < 10; i++) {
      assertThat(backlog.offer(work(80, 225), 0, now)).isTrue();
      if (i > 0) {
        turn(Progress.DROPPED);
      }
      now += 220 * MS;
      turn(Progress.UNFINISHED);
    }
  }

  private void flood() {
    IntStream.range(0, 3).forEach(_ -> runLate(8));
  }

  private void runLate(int searches) {
    IntStream.range(0, searches).forEach(_ -> backlog.offer(work(80, 225), 0, now));
    now += 230 * MS;
    while (backlog.hasWaiting()) {
      turn(Progress.DROPPED);
    }
  }

  private long admitted(int terms, long timeMillis) {
    return IntStream.range(0, 10)
        .filter(_ -> backlog.offer(work(terms, timeMillis), 0, now))
        .count();
  }

  private ScheduledWork turn(Progress progress) {
    CostlyBacklog.Entry entry = backlog.next();
    backlog.settle(entry, progress, 2 * MS, FIRST_TURN, now);
    return entry.work;
  }

  private ScheduledWork work(int terms, long timeMillis) {
    var should = new ArrayList<Query>();
    IntStream.range(0, terms).forEach(i -> should.add(new Query.Term("body", "w" + i)));
    var query = new Query.Bool(List.of(), should, List.of(), List.of(), 0);
    var task = new Task.Rank(Search.top(query, 20, Fetch.NOTHING), Statistics.NONE, 0);
    long deadline = now + timeMillis * MS;
    return new FakeWork(
        SearchKind.of(task, 100, timeMillis * MS),
        () -> deadline - now,
        () -> Progress.UNFINISHED,
        () -> {});
  }
}
