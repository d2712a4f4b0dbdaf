package quillstone.scatter.inquiry;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.scatter.census.WordTable;

class StatisticsCacheTest {
  private static final Query.Term COURT = new Query.Term("body", "court");
  private static final Query.Term SEALED = new Query.Term("body", "sealed");
  private static final long HUGE = 2_000_000_000;

  private final Map<Query.Term, WordTable.Count> table = new HashMap<>();
  private final StatisticsCache cache =
      new StatisticsCache(0, new StatisticsCache.Terms(), table::get);
  private final Set<Query.Term> toRefresh = new LinkedHashSet<>();

  @Test
  void nothingIsUsedForAMinuteAndARefreshIsAskedForOnceBeforeThen() {
    store(COURT, HUGE, 0);

    assertThat(knows(COURT, 30 * SECONDS)).isTrue();
    assertThat(toRefresh).isEmpty();
    assertThat(knows(COURT, 45 * SECONDS)).isTrue();
    assertThat(toRefresh).containsExactly(COURT);
    store(SEALED, HUGE, 46 * SECONDS);
    toRefresh.clear();
    assertThat(knows(COURT, 50 * SECONDS)).isTrue();
    assertThat(toRefresh).isEmpty();
    assertThat(knows(COURT, 60 * SECONDS)).isFalse();
  }

  @Test
  void aSmallCollectionsNumbersAreSoonTooOld() {
    store(COURT, 10_000, 0);

    assertThat(knows(COURT, 10 * MILLIS)).isTrue();
    assertThat(knows(COURT, 30 * MILLIS)).isFalse();
  }

  @Test
  void aTermIsForgottenOnceItsFieldHasGrown() {
    store(COURT, 1_000_000, 0);

    store(SEALED, 1_005_000, MILLIS);
    assertThat(knows(COURT, 2 * MILLIS)).isTrue();
    store(SEALED, 1_050_000, 3 * MILLIS);
    assertThat(knows(COURT, 4 * MILLIS)).isFalse();
  }

  @Test
  void theTermsUsedLeastRecentlyMakeRoom() {
    store(COURT, HUGE, 0);
    store(SEALED, HUGE, 0);
    for (int i = 0; i < 300_000; i++) {
      store(new Query.Term("body", "w" + i), HUGE, 0);
      assertThat(i % 100_000 != 0 || knows(COURT, 0)).isTrue();
    }

    assertThat(knows(COURT, 0)).isTrue();
    assertThat(knows(SEALED, 0)).isFalse();
  }

  @Test
  void theTablesTotalsServeUntilTheyAreOldOrTheFieldHasMoved() {
    var agreed = new Statistics.Field(HUGE, 100 * HUGE);
    table.put(
        COURT,
        new WordTable.Count(7, false, agreed, 30 * SECONDS, new WordTable.Totals(agreed, 0)));

    store(SEALED, HUGE + 1000, 30 * SECONDS);
    assertThat(documentsScoredOn(50 * SECONDS)).isEqualTo(HUGE);
    assertThat(documentsScoredOn(56 * SECONDS)).isEqualTo(HUGE + 1000);

    store(SEALED, HUGE + HUGE / 100, 40 * SECONDS);
    assertThat(documentsScoredOn(50 * SECONDS)).isEqualTo(HUGE + HUGE / 100);
  }

  @Test
  void aWordThatTheTableLacksIsSurveyedOnlyIfOneHolderMustBeToldFromNone() {
    store(SEALED, HUGE, 0);
    table.put(COURT, new WordTable.Count(1, true, new Statistics.Field(HUGE, 100 * HUGE), 0, null));

    assertThat(knows(COURT, 0)).isTrue();
    assertThat(cache.lookUp(List.of(COURT), true, toRefresh, 0).documentFrequencies()).isEmpty();
  }

  @Test
  void whileRefreshesFailTheTableServesSteadyQueriesForUnderAMinute() {
    var totals = new Statistics.Field(1_000_000, 100_000_000);
    store(SEALED, 1_000_000, 0);
    for (int second = 0; second < 60; second++) {
      table.put(COURT, new WordTable.Count(7, false, totals, second * SECONDS, null));
      toRefresh.clear();

      assertThat(knows(COURT, second * SECONDS)).isEqualTo(second < 55);
      assertThat(toRefresh.contains(COURT)).isEqualTo(second >= 2 && second < 55);
    }

    store(SEALED, 1_000_000, 60 * SECONDS);
    assertThat(knows(COURT, 63 * SECONDS)).as("after a lull").isFalse();
    assertThat(knows(COURT, 64 * SECONDS)).isFalse();
  }

  private long documentsScoredOn(long nowNanos) {
    return cache
        .lookUp(List.of(COURT, SEALED), false, toRefresh, nowNanos)
        .fields()
        .get("body")
        .documents();
  }

  private void store(Query.Term term, long documents, long nowNanos) {
    var totals = new Statistics.Field(documents, 100 * documents);
    cache.store(List.of(term), new Statistics(Map.of("body", totals), Map.of(term, 7L)), nowNanos);
  }

  private boolean knows(Query.Term term, long nowNanos) {
    return cache
        .lookUp(List.of(term), false, toRefresh, nowNanos)
        .documentFrequencies()
        .containsKey(term);
  }
}
