package quillstone.replication.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;

/**
 * The position in the log at which a shard was last created empty. The cursors of a log that ends
 * before it would vouch for files that are gone. Those of any other log hold, whatever it has lost.
 *
 * <p>It is the name of an empty file, so that damage to the log cannot take it along.
 */
public final class Fence {
  private static final String PREFIX = "0.fence.";
  private static final Pattern NAME =
      Pattern.compile(Pattern.quote(PREFIX) + "([0-9]{1,18})\\.([0-9]{1,18})");

  private final Disk disk;

  public Fence(Disk disk) {
    this.disk = disk;
  }

  /** The fence among a folder's files. A crash may have left an earlier one beside it. */
  static LogPosition among(List<FileInfo> files) {
    LogPosition fence = LogPosition.START;
    for (FileInfo file : files) {
      Matcher name = NAME.matcher(file.name());
      if (name.matches()) {
        fence =
            fence.max(
                new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    return fence;
  }

  /** Durably moves the fence on to a position that is durable itself. */
  public CompletableFuture<Void> moveTo(LogPosition position) {
    String name = PREFIX + position.boot() + "." + position.offset();
    return disk.append(name, new byte[0])
        .thenCompose(_ -> disk.sync(name))
        .thenCompose(_ -> disk.list())
        .thenCompose(
            files ->
                CompletableFuture.allOf(
                    files.stream()
                        .map(FileInfo::name)
                        .filter(other -> NAME.matcher(other).matches() && !other.equals(name))
                        .map(disk::delete)
                        .toArray(CompletableFuture<?>[]::new)));
  }
}
