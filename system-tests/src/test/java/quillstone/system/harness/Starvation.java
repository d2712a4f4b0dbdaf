package quillstone.system.harness;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Times how long some processes' threads are ready to run and get no processor, as Linux counts.
 */
public final class Starvation {
  private final List<Long> pids;
  private final Map<File, Long> atStart;

  public Starvation(List<Long> pids) {
    this.pids = pids;
    atStart = nanosByThread();
  }

  /** The longest that one thread has waited since this was made, summed over the processes. */
  public long millis() {
    var longest = new HashMap<File, Long>();
    nanosByThread()
        .forEach(
            (thread, nanos) ->
                longest.merge(
                    thread.getParentFile(), nanos - atStart.getOrDefault(thread, 0L), Math::max));
    return TimeUnit.NANOSECONDS.toMillis(longest.values().stream().mapToLong(each -> each).sum());
  }

  private Map<File, Long> nanosByThread() {
    var waits = new HashMap<File, Long>();
    for (long pid : pids) {
      for (File thread : new File("/proc/" + pid + "/task").listFiles()) {
        try {
          String[] fields = Files.readString(thread.toPath().resolve("schedstat")).split(" ", -1);
          waits.put(thread, Long.parseLong(fields[1]));
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return waits;
  }
}
