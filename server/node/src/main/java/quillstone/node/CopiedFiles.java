package quillstone.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a copy of a controller's log from the original, by the times of its files. Release 0.6 left
 * no other record of where a folder was.
 */
final class CopiedFiles {
  /** A controller writes for longer than this before its cluster can have a standby. */
  private static final Duration SHORTEST_LIFE = Duration.ofSeconds(1);

  private CopiedFiles() {}

  /**
   * Whether nothing has been written below the folder since it came to be here. A copy that keeps
   * the times has files from before its birth, and any other has all from just after it.
   */
  static boolean areAllIn(Path folder) throws IOException {
    List<BasicFileAttributes> all = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        all.add(Files.readAttributes(path, BasicFileAttributes.class));
      }
    }
    // A file system that records no births gives the last change in their place.
    boolean hasBirths =
        all.stream().anyMatch(it -> !it.creationTime().equals(it.lastModifiedTime()));
    Instant settled = all.getFirst().creationTime().toInstant().plus(SHORTEST_LIFE);
    return hasBirths
        && all.stream()
            .filter(BasicFileAttributes::isRegularFile)
            .allMatch(it -> it.lastModifiedTime().toInstant().isBefore(settled));
  }
}
