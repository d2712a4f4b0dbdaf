package quillstone.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorTest {
  private static final long MS = 1_000_000;
  private static final long TIMEOUT = 250 * MS;

  private final Door door = new Door();
  private long now = -7_000 * MS;

  @Test
  void repeatsARefusalBrieflyAndOnlyForAsManySearchesWithNoMoreTime() {
    IntStream.range(0, 10).forEach(_ -> door.searchBegan());
    shedOne();

    assertThat(admitsAfter(0)).isFalse();
    assertThat(door.admitsSearch(now, 2 * TIMEOUT, now)).as("with more time").isTrue();
    door.searchEnded(false, TIMEOUT, now);
    assertThat(admitsAfter(0)).as("once one has ended").isTrue();
    door.searchBegan();
    assertThat(admitsAfter(0)).isFalse();
    now += 30 * MS;
    assertThat(admitsAfter(0)).as("a moment later").isTrue();
  }

  @Test
  void afterOneStallOnlyTheSearchesWithNoTimeLeftAreRefused() {
    assertThat(admitsAfter(210 * MS)).isFalse();
    for (long waited = 190 * MS; waited >= 0; waited -= MS, now += MS / 10) {
      assertThat(admitsAfter(waited)).isTrue();
    }
  }

  @Test
  void aQueueThatStandsIsShedUntilItIsGone() {
    for (int i = 0; i <= 100; i++, now += MS) {
      assertThat(admitsAfter(40 * MS)).isTrue();
    }
    assertThat(admitsAfter(40 * MS)).isFalse();
    assertThat(admitsAfter(MS)).isTrue();
    assertThat(admitsAfter(40 * MS)).isTrue();
  }

  @Test
  void putsAreLimitedOnlyWhileSearchesAreShedForLong() {
    assertThat(IntStream.range(0, 1000)).allMatch(_ -> door.beginPut(now));
    IntStream.range(0, 500).forEach(_ -> shedOne());
    assertThat(door.beginPut(now)).as("after one hiccup").isTrue();

    for (int i = 0; i < 200; i++, now += MS) {
      shedOne();
    }
    assertThat(door.beginPut(now)).isFalse();
    IntStream.range(0, 400).forEach(_ -> door.searchBegan());
    IntStream.range(0, 950).forEach(_ -> door.putEnded());
    assertThat(door.beginPut(now)).as("with few in flight").isTrue();

    now += 300 * MS;
    assertThat(IntStream.range(0, 1000)).allMatch(_ -> door.beginPut(now));
  }

  @Test
  void inLastingOverloadASearchThatHasWaitedGivesWayToFreshOnes() {
    for (int i = 0; i < 200; i++, now += MS) {
      shedOne();
    }
    assertThat(admitsAfter(40 * MS)).isFalse();
    assertThat(admitsAfter(MS)).isTrue();

    for (int i = 0; i < 300; i++, now += MS) {
      var _ = admitsAfter(40 * MS * (i % 2));
    }
    assertThat(admitsAfter(40 * MS)).as("such refusals do not keep it going").isTrue();
  }

  @Test
  void aStallIsRememberedForAWhileButAPauseIsNot() {
    var _ = admitsAfter(40 * MS);
    var _ = admitsAfter(900 * MS);
    assertThat(door.stallNanos(now)).as("while none is shed").isZero();
    shedOne();
    assertThat(door.stallNanos(now)).isEqualTo(40 * MS);
    now += 60_000 * MS;
    shedOne();
    assertThat(door.stallNanos(now)).isZero();
  }

  private boolean admitsAfter(long waitedNanos) {
    return door.admitsSearch(now - waitedNanos, TIMEOUT, now);
  }

  private void shedOne() {
    door.searchBegan();
    door.searchEnded(true, TIMEOUT, now);
  }
}
