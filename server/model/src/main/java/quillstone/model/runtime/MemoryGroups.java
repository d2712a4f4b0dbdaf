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

  private final List<Path> folders;
  private final Names names;

  /** Takes the root of the file system. */
  MemoryGroups(Path root) {
    names = isVersionOne(groupsIn(root), "memory") ? V1 : V2;
    folders = foldersOf(root, "memory", names.usage);
  }

  /** The process's groups of one controller that have the file, from its own upwards. */
  static List<Path> foldersOf(Path root, String controller, String file) {
    List<String> lines = groupsIn(root);
    boolean old = isVersionOne(lines, controller);
    Path top = root.resolve(old ? "sys/fs/cgroup/" + controller : "sys/fs/cgroup");
    var folders = new ArrayList<Path>();
    for (String line : lines) {
      if (old ? isOf(line, controller) : line.startsWith("0::/")) {
        // A container may see its own group at the top, under the name that the host has for it.
        Path own = top.resolve(line.substring(line.indexOf('/') + 1)).normalize();
        for (Path each = own; each != null && each.startsWith(top); each = each.getParent()) {
          if (Files.exists(each.resolve(file))) {
            folders.add(each);
          }
        }
      }
    }
    return folders;
  }

  private static List<String> groupsIn(Path root) {
    return linesOf(root.resolve("proc/self/cgroup"));
  }

  private static boolean isVersionOne(List<String> lines, String controller) {
    return lines.stream().anyMatch(line -> isOf(line, controller));
  }

  private static boolean isOf(String line, String controller) {
    return line.contains(":" + controller + ":/");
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

  static long numberIn(Path file, long otherwise) {
    return linesOf(file).stream()
        .filter(line -> !line.equals("max"))
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(otherwise);
  }
}
