package quillstone.store.upkeep;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeadTextClockTest {
  @Test
  void theOldestTextIsInFullHasteWithTwoHoursOfItsDayLeftAndNoLongerOnceItIsGone() {
    var clock = new DeadTextClock(Duration.ofHours(20));
    long died = HOURS.toMillis(1000);
    long later = died + HOURS.toMillis(5);
    clock.update(Set.of(died, later), later, HOURS.toNanos(5));

    assertThat(clock.haste(HOURS.toNanos(21))).isZero();
    assertThat(clock.haste(HOURS.toNanos(43) / 2)).isEqualTo(0.5);
    assertThat(clock.haste(HOURS.toNanos(22))).isOne();

    clock.update(Set.of(later), died + HOURS.toMillis(22), HOURS.toNanos(22));
    assertThat(clock.haste(HOURS.toNanos(22))).isZero();
  }

  @Test
  void textThatCannotBeRewrittenHurriesNoOtherMerge() {
    var clock = new DeadTextClock(Duration.ofHours(20));
    Set<Long> died = Set.of(HOURS.toMillis(1000));
    clock.update(died, HOURS.toMillis(1023), 0);

    clock.noteChoice(died, Set.of());
    assertThat(clock.haste(0)).isZero();

    clock.noteChoice(died, died);
    assertThat(clock.haste(0)).isOne();
  }

  @Test
  void aClockThatIsSetBackDelaysNoRewriteAndHastensNoLaterOne() {
    var clock = new DeadTextClock(Duration.ofHours(20));
    long died = HOURS.toMillis(1000);
    clock.update(Set.of(died), died, 0);
    clock.update(Set.of(died), died + HOURS.toMillis(9), HOURS.toNanos(19));
    assertThat(clock.expiredBeforeMillis()).isLessThan(died);

    clock.update(Set.of(died), died + HOURS.toMillis(11), HOURS.toNanos(21));
    assertThat(clock.expiredBeforeMillis()).isEqualTo(died + 1);
  }
}
