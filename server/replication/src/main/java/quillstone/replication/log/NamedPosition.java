package quillstone.replication.log;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;

/** A position kept as the name of an empty file, so that damage to the log cannot take it along. */
final class NamedPosition {
  /** See {@link Fence}. */
  static final NamedPosition FENCE = new NamedPosition("0.fence.");

  /**
   * The index has committed every frame up to here, and no later one has been trimmed. So a log
   * whose first frame follows a later position has lost a file.
   */
  static final NamedPosition BEGINNING = new NamedPosition("0.beginning.");

  private final String prefix;
  private final Pattern names;

  private NamedPosition(String prefix) {
    this.prefix = prefix;
    this.names = Pattern.compile(Pattern.quote(prefix) + "([0-9]{1,18})\\.([0-9]{1,18})");
  }

  /** The position among a folder's files. A crash may have left an earlier one beside it. */
  Optional<LogPosition> among(List<FileInfo> files) {
    return files.stream()
        .map(file -> names.matcher(file.name()))
        .filter(Matcher::matches)
        .map(name -> new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .reduce(LogPosition::max);
  }

  /** Durably moves it on. */
  CompletableFuture<Void> moveTo(Disk disk, LogPosition position) {
    String name = prefix + position.boot() + "." + position.offset();
    return disk.append(name, new byte[0])
        .thenCompose(_ -> disk.sync(name))
        .thenCompose(_ -> disk.list())
        .thenCompose(
            files ->
                CompletableFuture.allOf(
                    files.stream()
                        .map(FileInfo::name)
                        .filter(other -> names.matcher(other).matches() && !other.equals(name))
                        .map(disk::delete)
                        .toArray(CompletableFuture<?>[]::new)));
  }
}
