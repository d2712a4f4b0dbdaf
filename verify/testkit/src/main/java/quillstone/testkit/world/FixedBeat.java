package quillstone.testkit.world;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import quillstone.model.runtime.Beat;
import quillstone.model.runtime.Loop;

/** Holds every task until the next multiple of the period, on its loop's simulated clock. */
public record FixedBeat(long periodNanos) implements Beat {
  /** A period of 0 is no beat. */
  public static Beat of(long periodNanos) {
    return periodNanos == 0 ? NONE : new FixedBeat(periodNanos);
  }

  @Override
  public Executor to(Loop loop, Runnable afterBatch) {
    var held = new ArrayList<Runnable>();
    Runnable handOver =
        () -> {
          List<Runnable> batch = List.copyOf(held);
          held.clear();
          batch.forEach(Runnable::run);
          afterBatch.run();
        };
    return task -> {
      held.add(task);
      if (held.size() == 1) {
        loop.execute(
            () -> loop.schedule(periodNanos - Math.floorMod(loop.nanos(), periodNanos), handOver));
      }
    };
  }

  @Override
  public Executor patientlyTo(Loop loop) {
    return to(loop, () -> {});
  }

  @Override
  public void suggest(long leastNanos, long mostNanos) {}
}
