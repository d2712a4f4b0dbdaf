package quillstone.model.runtime;

import java.nio.file.Path;
import java.util.List;

/** The cgroups that limit how many threads a process and its neighbours may have. Thread-safe. */
public final class TaskGroups {
  public static final TaskGroups OF_PROCESS = new TaskGroups(Path.of("/"));

  private static final String LIMIT = "pids.max";
  private static final String USAGE = "pids.current";

  private final List<Path> folders;

  /** Takes the root of the file system. */
  TaskGroups(Path root) {
    folders = MemoryGroups.foldersOf(root, "pids", USAGE);
  }

  /** How many more threads may be started. With no limit, it is very large. */
  public long spareThreads() {
    return folders.stream()
        .mapToLong(
            folder ->
                MemoryGroups.numberIn(folder.resolve(LIMIT), Long.MAX_VALUE)
                    - MemoryGroups.numberIn(folder.resolve(USAGE), 0))
        .reduce(Long.MAX_VALUE, Math::min);
  }
}
