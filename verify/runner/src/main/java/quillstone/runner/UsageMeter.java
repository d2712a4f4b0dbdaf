package quillstone.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Samples what each job's processes use. Linux's own sums would leave out the nodes, which outlive
 * the commands that start them. It misses a process's last moments, and on other systems all.
 */
final class UsageMeter {
  private static final double TICKS_PER_SECOND = 100;
  private static final int PAGE_BYTES = 4096;

  private record Reading(long parent, long ticks, long bytes) {}

  private final Map<Long, Usage> owners = new ConcurrentHashMap<>();
  private Map<Long, Reading> last = Map.of();

  /** Any thread may call it. */
  void follow(Process process, Usage usage) {
    owners.put(process.pid(), usage);
  }

  /** Only one thread may call it. */
  void sample(Set<Usage> running) {
    var now = new HashMap<Long, Reading>();
    for (long pid : allPids()) {
      Reading before = last.get(pid);
      if (before != null && !owners.containsKey(pid)) {
        now.put(pid, before); // Linux adds up all of a process's threads for each reading.
        continue;
      }
      read(pid)
          .ifPresent(
              reading -> {
                now.put(pid, reading);
                if (before == null) {
                  ownerOfNew(pid, reading, running)
                      .ifPresent(usage -> owners.putIfAbsent(pid, usage));
                }
              });
    }
    owners.keySet().removeIf(pid -> last.containsKey(pid) && !now.containsKey(pid));
    Map<Usage, List<Long>> processes =
        now.keySet().stream()
            .filter(owners::containsKey)
            .collect(Collectors.groupingBy(owners::get));
    for (Usage usage : running) {
      long ticks = 0;
      long bytes = 0;
      for (long pid : processes.getOrDefault(usage, List.of())) {
        var none = new Reading(0, 0, 0);
        Reading reading = now.getOrDefault(pid, none);
        ticks += reading.ticks() - last.getOrDefault(pid, none).ticks();
        bytes += reading.bytes();
      }
      usage.note(ticks / TICKS_PER_SECOND, bytes);
    }
    last = now;
  }

  /** Parents mostly come first, since the processes are listed by their ids. */
  private Optional<Usage> ownerOfNew(long pid, Reading reading, Set<Usage> running) {
    return Optional.ofNullable(owners.get(reading.parent()))
        .or(
            () ->
                ProcessHandle.of(pid)
                    .flatMap(
                        process ->
                            running.stream()
                                .filter(usage -> JobProcess.uses(process, usage.folder()))
                                .findAny()));
  }

  /** {@link ProcessHandle#allProcesses} would take a reading of each. */
  private static long[] allPids() {
    return Stream.ofNullable(new File("/proc").list())
        .flatMap(Stream::of)
        .filter(name -> Character.isDigit(name.charAt(0)))
        .mapToLong(Long::parseLong)
        .toArray();
  }

  private static Optional<Reading> read(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      // These are the fields of proc(5) from the third on.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return Optional.of(
          new Reading(
              Long.parseLong(fields[1]),
              Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
              Long.parseLong(fields[21]) * PAGE_BYTES));
    } catch (IOException _) {
      return Optional.empty(); // It has ended, or this is not Linux.
    }
  }
}
