package quillstone.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Search;

/** A coordinator is ready on the word of shards, and not because time has passed. */
class ReadinessProbeTest {
  private static final int SHARDS = 12;
  private static final long SECOND = SECONDS.toNanos(1);

  private long nowNanos;
  private int searched;
  private boolean full;
  private boolean readsWork;
  private long searchNanos;
  private LongUnaryOperator shardsUpAtSecond = _ -> SHARDS;
  private final SearchContact contact = new SearchContact(this::search, () -> nowNanos);
  private final ReadinessProbe probe =
      new ReadinessProbe(new NoDocuments()::get, contact, () -> nowNanos);

  @Test
  void itWarmsUpForAsLongAsNoShardAnswers() {
    shardsUpAtSecond = second -> second < 300 ? 0 : SHARDS;
    assertThat(isReady()).isFalse();

    rehearse();

    assertThat(nowNanos / SECOND).isBetween(300L, 303L);
    assertThat(isReady()).isTrue();
  }

  @Test
  void itWaitsForAllShardsWhileMoreKeepComing() {
    shardsUpAtSecond = second -> Math.min(SHARDS, second / 15 * 4);

    rehearse();

    assertThat(nowNanos / SECOND).isBetween(45L, 48L);
  }

  @Test
  void aShardThatStaysDownDoesNotKeepClientsFromTheRest() {
    shardsUpAtSecond = _ -> SHARDS - 1;

    rehearse();

    assertThat(nowNanos / SECOND).isLessThan(40);
    assertThat(isReady()).isTrue();
  }

  @Test
  void itIsNotReadyWhileNoShardAnswersUnlessThatIsBrief() {
    rehearse();
    shardsUpAtSecond = _ -> 0;
    nowNanos += SECOND;
    assertThat(isReady()).isTrue();

    nowNanos += SECOND;
    assertThat(probe.obstacle().join().orElseThrow()).contains("no shard answers");

    shardsUpAtSecond = _ -> 1;
    assertThat(isReady()).isTrue();
  }

  @Test
  void aFullCoordinatorStaysReadyOnItsClientsAnswersAndAsksNothingItself() {
    rehearse();
    nowNanos += 60 * SECOND;
    var _ = contact.search(new RehearsalSearches(Mapping.DEFAULT).next(), false, nowNanos + SECOND);
    full = true;
    int before = searched;

    assertThat(isReady()).isTrue();
    assertThat(searched).isEqualTo(before);
  }

  @Test
  void slowSearchesLeaveItReadyUnlessTheyNeverEndOrReadsFailToo() {
    rehearse();
    readsWork = true;
    searchNanos = 2 * SECOND;
    assertThat(isReadyLater()).isTrue();

    readsWork = false;
    assertThat(isReadyLater()).isFalse();

    readsWork = true;
    assertThat(isReadyLater()).isTrue();

    searchNanos = 60 * SECOND;
    assertThat(isReadyLater()).isFalse();
  }

  @Test
  void shardsThatAreQuickEnoughToKeepItReadyLetItBecomeReady() {
    readsWork = true;
    searchNanos = 3 * SECOND;

    rehearse();

    assertThat(isReadyLater()).isTrue();
  }

  private boolean isReadyLater() {
    nowNanos += 10 * SECOND;
    return isReady();
  }

  private void rehearse() {
    probe.rehearse(Mapping.DEFAULT, Duration.ofSeconds(5));
  }

  private boolean isReady() {
    return probe.obstacle().join().isEmpty();
  }

  /** A partial search takes all its time. */
  private CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    searched++;
    assertThat(nowNanos / SECOND).as("seconds that it has tried for").isLessThan(400);
    boolean inTime = searchNanos <= deadlineNanos - nowNanos;
    int up = inTime ? (int) shardsUpAtSecond.applyAsLong(nowNanos / SECOND) : 0;
    nowNanos = up < SHARDS ? deadlineNanos : nowNanos + searchNanos;
    var coverage = new Coverage(SHARDS, ShardSet.range(0, up));
    return completedFuture(
        full
            ? new Answer.Overloaded("full")
            : new Answer.Found(Finding.Ranked.of(List.of()), coverage));
  }

  private final class NoDocuments implements Documents {
    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      throw new AssertionError("a rehearsal writes nothing");
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      return completedFuture(
          readsWork
              ? List.of(new Outcome.Found(Change.absent(Key.of(ids.getFirst(), SHARDS))))
              : List.of());
    }
  }
}
