package quillstone.model.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory cgroups that a process is in: its own, and those above it. The JDK knows one limit of
 * one of them, and not what other processes have taken of it. Thread-safe.
 */
final class MemoryGroups {
  /** The least of the groups' limits, and the least that any could still give. */
  record Room(long limitBytes, long availableBytes) {}

  /** What one version of cgroups calls its files, and the counts of the cache that it can drop. */
  private record Names(List<String> limits, String usage, List<String> cache) {}

  private static final Names V1 =
      new Names(
          List.of("memory.limit_in_bytes"),
          "memory.usage_in_bytes",
          List.of("total_active_file", "total_inactive_file"));
  private static final Names V2 =
      new Names(
          List.of("memory.max", "memory.high"),
          "memory.current",
          List.of("active_file", "inactive_file"));

  /** Version 1 has no word for no limit, only a number above this. */
  private static final long UNLIMITED = 1L << 60;

  private final List<Path> folders = new ArrayList<>();
  private final Names names;

  /** Takes the root of the file system. */
  MemoryGroups(Path root) {
    List<String> lines = linesOf(root.resolve("proc/self/cgroup"));
    boolean old = lines.stream().anyMatch(line -> line.contains(":memory:/"));
    names = old ? V1 : V2;
    Path top = root.resolve(old ? "sys/fs/cgroup/memory" : "sys/fs/cgroup");
    for (String line : lines) {
      if (old ? line.contains(":memory:/") : line.startsWith("0::/")) {
        // A container may see its own group at the top, under the name that the host has for it.
        Path own = top.resolve(line.substring(line.indexOf('/') + 1)).normalize();
        for (Path each = own; each != null && each.startsWith(top); each = each.getParent()) {
          if (Files.exists(each.resolve(names.usage))) {
            folders.add(each);
          }
        }
      }
    }
  }

  /** False if they are not mounted in the usual place. */
  boolean areFound() {
    return !folders.isEmpty();
  }

  Room room() {
    long limit = UNLIMITED;
    long available = UNLIMITED;
    for (Path folder : folders) {
      long own =
          names.limits.stream()
              .mapToLong(name -> numberIn(folder.resolve(name), UNLIMITED))
              .reduce(UNLIMITED, Math::min);
      if (own < UNLIMITED) {
        limit = Math.min(limit, own);
        available = Math.min(available, own - takenOf(folder));
      }
    }
    return new Room(limit, available);
  }

  /** Empty if the system has no such file. */
  static List<String> linesOf(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }

  private long takenOf(Path folder) {
    long taken = numberIn(folder.resolve(names.usage), 0);
    for (String line : linesOf(folder.resolve("memory.stat"))) {
      String[] parts = line.split(" ", -1);
      taken -= names.cache.contains(parts[0]) ? Long.parseLong(parts[1]) : 0;
    }
    return Math.max(0, taken);
  }

  private static long numberIn(Path file, long otherwise) {
    return linesOf(file).stream()
        .filter(line -> !line.equals("max"))
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(otherwise);
  }
}
