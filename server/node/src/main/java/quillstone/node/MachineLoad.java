package quillstone.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/** Reports how busy the machine's or the container's cores have been of late, from 0 to 1. */
final class MachineLoad {
  private static final long PERIOD_MILLIS = 250;

  /** It rises at once, and sinks so much of the way each period, so that it outlasts a pause. */
  private static final double SINKING = 0.125;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final DoubleConsumer listener;
  private double load;

  private MachineLoad(DoubleConsumer listener) {
    this.listener = listener;
  }

  /** It has a thread of its own, since it reads files. */
  static void reportTo(DoubleConsumer listener) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("machine-load").daemon().factory())
            .scheduleWithFixedDelay(
                new MachineLoad(listener)::sample, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void sample() {
    double reading = system.getCpuLoad();
    // A system that cannot tell gives a negative number, or none.
    double now = reading > 0 ? reading : 0;
    load = Math.max(now, load + SINKING * (now - load));
    listener.accept(load);
  }
}
