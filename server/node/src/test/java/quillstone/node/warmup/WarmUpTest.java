package quillstone.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

  @ParameterizedTest(name = "through a relay: {0}")
  @ValueSource(booleans = {false, true})
  void everyRequestSucceedsAndEveryTurnOfThePathIsTaken(boolean relayed) throws IOException {
    WarmUp.run(relayed, Duration.ofMillis(1500), meters);

    assertThat(count("queries", "outcome", "complete")).isPositive();
    assertThat(count("queries", "outcome", "partial")).isPositive();
    assertThat(count("statistics", "from", "cache")).isPositive();
    assertThat(count("statistics", "from", "shards")).isPositive();
    assertThat(count("shards.asked", "reason", "hedge")).isPositive();
    assertThat(count("shards.asked", "reason", "reroute")).isPositive();
    assertThat(count("shards.asked", "by", "relay") > 0).isEqualTo(relayed);
    assertThat(meters.get("quillstone.http.requests").tag("status", "429").timers()).isNotEmpty();
    assertThat(
            meters.get("quillstone.http.requests").tag("status", "429").timers().stream()
                .mapToLong(Timer::count)
                .sum())
        .as("refusals, which are most of what a cold node sends")
        .isGreaterThan(2_000);
  }

  private double count(String name, String tag, String value) {
    return meters.get("quillstone.search." + name).tag(tag, value).counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}
