package quillstone.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private static final Response OK = new Response(200, new byte[0]);
  private static final Response REFUSED = new Response(429, new byte[0]);

  private final Throttle throttle = new Throttle();
  private long now = -7_000_000_000L;
  private int served;

  @Test
  void inOverloadItSendsTwiceWhatIsTakenAndLosesNoneOfThat() {
    int sent = offer(100_000, call -> served < call / 10);

    assertThat(served).isGreaterThan(9_900);
    assertThat(sent).isBetween(20_000, 22_000);
  }

  @Test
  void aFewRefusalsHoldNothingBackEvenInABurst() {
    assertThat(offer(10_000, call -> call % 10 > 0)).isEqualTo(10_000);
    for (int i = 0; i < 1_000; i++) {
      assertThat(throttle.hold(now)).isNull();
    }
  }

  @Test
  void itSendsEverythingAgainSoonAfterThereIsRoom() {
    assertThat(offer(10_000, _ -> false)).isLessThan(200);
    assertThat(offer(10_000, _ -> true)).isGreaterThan(9_890);
  }

  @Test
  void anOldRefusalIsNotRepeated() {
    var _ = offer(1_000, _ -> false);
    now += 300_000_000;

    assertThat(throttle.hold(now)).isNull();
  }

  /** Offers 10,000 calls a second, and returns how many were sent. */
  private int offer(int calls, IntPredicate taken) {
    int sent = 0;
    for (int call = 0; call < calls; call++, now += 100_000) {
      if (throttle.hold(now) == null) {
        boolean ok = taken.test(call);
        sent++;
        served += ok ? 1 : 0;
        throttle.answered(ok ? OK : REFUSED, now);
      }
    }
    return sent;
  }
}
