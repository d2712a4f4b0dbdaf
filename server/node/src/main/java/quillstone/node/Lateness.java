package quillstone.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import quillstone.model.runtime.Loop;

/**
 * Samples how late a loop runs its timers, which is how long a message would have waited for it.
 */
final class Lateness {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Timer timer;

  private Lateness(Loop loop, Timer timer) {
    this.loop = loop;
    this.timer = timer;
  }

  static void watch(Loop loop, String name, MeterRegistry metrics) {
    Timer timer =
        Timer.builder("quillstone.loop.late")
            .tag("loop", name)
            .serviceLevelObjectives(
                IntStream.of(2, 5, 10, 20, 50, 100)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(metrics);
    loop.execute(new Lateness(loop, timer)::sample);
  }

  private void sample() {
    long dueNanos = loop.nanos() + PERIOD_NANOS;
    loop.schedule(
        PERIOD_NANOS,
        () -> {
          timer.record(Math.max(0, loop.nanos() - dueNanos), TimeUnit.NANOSECONDS);
          sample();
        });
  }
}
