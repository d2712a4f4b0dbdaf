package quillstone.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stops and wakes local nodes. Pauses may overlap, and none outlives this program. */
final class Pauser implements AutoCloseable {
  private final Map<ProcessHandle, Integer> pauses = new HashMap<>();
  private final Thread onExit = new Thread(this::wakeAll);
  private boolean closed;

  Pauser() {
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  synchronized void stop(List<ProcessHandle> processes) {
    if (!closed) {
      processes.forEach(process -> pauses.merge(process, 1, Integer::sum));
      signal("STOP", processes);
    }
  }

  synchronized void wake(List<ProcessHandle> processes) {
    processes.forEach(process -> pauses.computeIfPresent(process, (_, n) -> n > 1 ? n - 1 : null));
    signal("CONT", processes.stream().filter(process -> !pauses.containsKey(process)).toList());
  }

  @Override
  public void close() {
    wakeAll();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private synchronized void wakeAll() {
    closed = true;
    signal("CONT", List.copyOf(pauses.keySet()));
    pauses.clear();
  }

  /** Java cannot send these signals, and the shell's own kill is everywhere. */
  private static void signal(String name, List<ProcessHandle> processes) {
    List<String> pids =
        processes.stream().filter(ProcessHandle::isAlive).map(p -> Long.toString(p.pid())).toList();
    if (pids.isEmpty()) {
      return;
    }
    var command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", name));
    command.addAll(pids);
    try {
      if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
        throw new IOException("could not send SIG" + name + " to " + pids);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
