package quillstone.bench.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** When a node is stopped under {@link Fault#PAUSES}. */
public final class RandomPauses {
  private static final long MIN_MILLIS = 50;
  private static final long MAX_MILLIS = 1000;

  /** 99 times the mean pause. */
  private static final double MEAN_GAP_MILLIS = 99 * (MIN_MILLIS + MAX_MILLIS) / 2.0;

  record Pause(long atMillis, long lengthMillis) {}

  private RandomPauses() {}

  /** One node's pauses that start within so many milliseconds. */
  static List<Pause> within(long millis, SplittableRandom random) {
    var pauses = new ArrayList<Pause>();
    long at = 0;
    while ((at += (long) (random.nextExponential() * MEAN_GAP_MILLIS)) < millis) {
      long length = random.nextLong(MIN_MILLIS, MAX_MILLIS + 1);
      pauses.add(new Pause(at, length));
      at += length;
    }
    return pauses;
  }

  /**
   * Pauses this machine's nodes from now on, each at times that the seed and its name decide.
   * Returns how many pauses there were.
   */
  public static int apply(Map<String, Long> pids, Duration length, long seed)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (var pauser = new Pauser();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var nodes = new ArrayList<Callable<Integer>>();
      for (Map.Entry<String, Long> node : pids.entrySet()) {
        ProcessHandle process =
            ProcessHandle.of(node.getValue())
                .orElseThrow(() -> new IOException("no such process: " + node));
        var random = new SplittableRandom((seed << Integer.SIZE) + node.getKey().hashCode());
        List<Pause> pauses = within(length.toMillis(), random);
        nodes.add(() -> apply(pauses, startNanos, List.of(process), pauser));
      }
      int count = 0;
      for (Future<Integer> node : threads.invokeAll(nodes)) {
        if (node.state() == Future.State.FAILED) {
          throw new IOException("a pause failed: " + node.exceptionNow().getMessage());
        }
        count += node.resultNow();
      }
      NANOSECONDS.sleep(startNanos + length.toNanos() - System.nanoTime());
      return count;
    }
  }

  private static int apply(
      List<Pause> pauses, long startNanos, List<ProcessHandle> process, Pauser pauser)
      throws InterruptedException {
    for (Pause pause : pauses) {
      NANOSECONDS.sleep(startNanos + MILLISECONDS.toNanos(pause.atMillis()) - System.nanoTime());
      pauser.stop(process);
      MILLISECONDS.sleep(pause.lengthMillis());
      pauser.wake(process);
    }
    return pauses.size();
  }
}
