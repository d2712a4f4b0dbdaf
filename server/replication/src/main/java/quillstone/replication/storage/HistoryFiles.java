package quillstone.replication.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.RedactedFailure;
import quillstone.replication.Retry;

/**
 * Keeps hours of {@link History} beside the log, so that a peer that was away reads what has
 * changed and compares nothing. Owned by the loop.
 *
 * <p>They only save time. So they give way on a tight disk, and whatever fails is forgotten.
 *
 * <p>Invariant: each chapter of the chain goes on from the last step of the one before. No position
 * is ever used twice, so if the chain ends in this log, all of it is this log's own past.
 */
final class HistoryFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);

  /** It has the version of the format. */
  private static final Pattern NAME = Pattern.compile("history-([0-9]{12})\\.v2");

  /** The same format, but with the routings of documents that may be taken down. */
  private static final Pattern WITH_ROUTINGS = Pattern.compile("history-[0-9]{12}\\.v1");

  /** Some 4 MB of heap. */
  private static final int MAX_CHAPTERS = 1 << 14;

  private static final int MAX_HEAD_BYTES = 1 << 20;

  /** The history is forgotten a file at a time, and one has about this part of it. */
  private static final int PARTS = 64;

  private static final int PARTS_OF_THE_DISK = 200;

  private static final class Volume {
    final String name;
    long bytes;
    int chapters;
    ShardSet named = ShardSet.EMPTY;

    Volume(String name) {
      this.name = name;
    }
  }

  private record Link(HistoryChapter chapter, Volume volume, long stepsOffset) {}

  private final Loop loop;
  private final Disk disk;
  private final long limitBytes;
  private final ArrayDeque<Volume> volumes = new ArrayDeque<>();
  private final ArrayDeque<Link> chain = new ArrayDeque<>();
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();

  /** The last of the changes, which are made one at a time. */
  private CompletableFuture<Void> changed = loaded;

  private @Nullable Volume open;
  private long lastNumber;

  HistoryFiles(Loop loop, Disk disk, long limitBytes) {
    this.loop = loop;
    this.disk = disk;
    this.limitBytes = limitBytes;
    if (limitBytes == 0) {
      loaded.complete(null);
    } else {
      loop.execute(() -> Retry.untilAnswered(loop, "listing the history", disk::list, this::load));
    }
  }

  void append(LogPosition from, List<HistoryStep> steps) {
    if (limitBytes > 0) {
      var encoded = HistoryChapter.encode(from, steps);
      var _ = change(() -> disk.space().thenComposeAsync(space -> write(encoded, space), loop));
    }
  }

  /** Runs the task once no file names an id of any other shard. */
  void keepOnly(ShardSet inUse, Runnable then) {
    BooleanSupplier namesOthers =
        () -> volumes.stream().anyMatch(each -> !inUse.containsAll(each.named));
    if (changed.isDone() && !namesOthers.getAsBoolean()) {
      then.run();
    } else {
      Retry.untilDone(
          loop, "trimming the history", () -> change(() -> forgetWhile(namesOthers)), then);
    }
  }

  /**
   * Gives the next few steps after the position, or none if it cannot tell all that has happened to
   * the shards since.
   *
   * @param explained whether the log can tell that from a position on
   */
  void stepsAfter(
      LogPosition position,
      ShardSet shards,
      Predicate<LogPosition> explained,
      Consumer<List<HistoryStep>> then) {
    BooleanSupplier reachesLog =
        () -> !chain.isEmpty() && explained.test(chain.getLast().chapter.last());
    Runnable read =
        () ->
            read(
                reachesLog.getAsBoolean() ? linkAfter(position, shards) : null,
                position,
                shards,
                then);
    if (changed.isDone() || reachesLog.getAsBoolean()) {
      read.run();
    } else {
      loop.when(changed, _ -> read.run(), _ -> {});
    }
  }

  private void read(
      @Nullable Link link,
      LogPosition position,
      ShardSet shards,
      Consumer<List<HistoryStep>> then) {
    if (link == null) {
      then.accept(List.of());
      return;
    }
    loop.when(
        disk.read(link.volume.name, link.stepsOffset, link.chapter.stepBytes())
            .thenApply(HistoryChapter::decodeSteps),
        all -> {
          List<HistoryStep> later =
              all.stream()
                  .filter(
                      step ->
                          position.isBefore(step.position()) && link.chapter.has(step.position()))
                  .toList();
          then.accept(
              later.stream().anyMatch(step -> step.rebuilt().intersects(shards))
                  ? List.of()
                  : later);
        },
        _ -> then.accept(List.of()));
  }

  private @Nullable Link linkAfter(LogPosition position, ShardSet shards) {
    for (Link link : chain.reversed()) {
      if (link.chapter.has(position) || link.chapter.from().equals(position)) {
        return link;
      }
      if (link.chapter.rebuilt().intersects(shards)) {
        break;
      }
    }
    return null;
  }

  private CompletableFuture<Void> change(Supplier<CompletableFuture<Void>> step) {
    CompletableFuture<Void> result = changed.thenComposeAsync(_ -> step.get(), loop);
    changed =
        result.exceptionally(
            failure -> {
              LOG.warn("cannot keep the log's history: {}", RedactedFailure.describe(failure));
              return null;
            });
    return result;
  }

  private CompletableFuture<Void> write(HistoryChapter.Encoded encoded, Disk.Space space) {
    if (space.freeBytes() < 2 * space.reserveBytes()) {
      return forgetWhile(() -> true);
    }
    long mostBytes = Math.min(limitBytes, space.totalBytes() / PARTS_OF_THE_DISK);
    if (open == null || open.bytes > mostBytes / PARTS || open.chapters >= MAX_CHAPTERS / PARTS) {
      volumes.add(new Volume(String.format(Locale.ROOT, "history-%012d.v2", ++lastNumber)));
    }
    Volume volume = volumes.getLast();
    volume.bytes += encoded.bytes().length;
    volume.named = volume.named.union(encoded.chapter().named());
    // If the write fails, the file's length is unknown.
    open = null;
    return disk.append(volume.name, encoded.bytes())
        .thenCompose(_ -> disk.sync(volume.name))
        .thenComposeAsync(
            _ -> {
              open = volume;
              link(encoded.chapter(), volume, volume.bytes);
              return forgetWhile(() -> exceeds(mostBytes));
            },
            loop);
  }

  private boolean exceeds(long mostBytes) {
    return chain.size() > MAX_CHAPTERS
        || volumes.size() > 2 * PARTS
        || volumes.stream().mapToLong(each -> each.bytes).sum() > mostBytes;
  }

  /** A start files again what it replays, so a chapter may begin within earlier ones. */
  private void link(HistoryChapter chapter, Volume volume, long endOffset) {
    while (!chain.isEmpty() && !chain.getLast().chapter.has(chapter.from())) {
      chain.removeLast();
    }
    if (!chain.isEmpty()) {
      Link last = chain.removeLast();
      chain.add(new Link(last.chapter.upTo(chapter.from()), last.volume, last.stepsOffset));
    }
    chain.add(new Link(chapter, volume, endOffset - chapter.stepBytes()));
    volume.chapters++;
  }

  /** Removes the oldest files. */
  private CompletableFuture<Void> forgetWhile(BooleanSupplier condition) {
    if (volumes.isEmpty() || !condition.getAsBoolean()) {
      return completedFuture(null);
    }
    Volume oldest = volumes.getFirst();
    chain.removeIf(link -> link.volume.equals(oldest));
    open = oldest.equals(open) ? null : open;
    return disk.delete(oldest.name)
        .thenComposeAsync(
            _ -> {
              volumes.removeFirst();
              return forgetWhile(condition);
            },
            loop);
  }

  private void load(List<FileInfo> files) {
    CompletableFuture<Void> read = completedFuture(null);
    for (FileInfo file : files) {
      var name = NAME.matcher(file.name());
      if (name.matches()) {
        lastNumber = Long.parseLong(name.group(1));
        var volume = new Volume(file.name());
        volume.bytes = file.bytes();
        volumes.add(volume);
        read = read.thenCompose(_ -> loadFrom(0, volume));
      } else if (WITH_ROUTINGS.matcher(file.name()).matches()) {
        var deleted = new CompletableFuture<Void>();
        Retry.untilDone(
            loop,
            "deleting " + file.name(),
            () -> disk.delete(file.name()),
            () -> deleted.complete(null));
        read = read.thenCompose(_ -> deleted);
      }
    }
    loop.when(read, loaded::complete, loaded::completeExceptionally);
  }

  private CompletableFuture<Void> loadFrom(long offset, Volume volume) {
    if (offset == volume.bytes) {
      return completedFuture(null);
    }
    return disk.read(volume.name, offset, HistoryChapter.FRAME_BYTES)
        .thenCompose(
            start ->
                disk.read(
                    volume.name,
                    offset,
                    (int) Math.min(MAX_HEAD_BYTES, HistoryChapter.headBytes(start))))
        .thenComposeAsync(
            head -> {
              var chapter = HistoryChapter.decode(head);
              long end = offset + head.length + chapter.stepBytes();
              if (end > volume.bytes) {
                return cutOff(offset, volume);
              }
              volume.named = volume.named.union(chapter.named());
              link(chapter, volume, end);
              return loadFrom(end, volume);
            },
            loop)
        .exceptionallyComposeAsync(_ -> cutOff(offset, volume), loop);
  }

  /** What cannot be read may name any id. If it stays, the next trim removes the whole file. */
  private CompletableFuture<Void> cutOff(long offset, Volume volume) {
    volume.bytes = offset;
    return disk.truncate(volume.name, offset)
        .exceptionallyAsync(
            _ -> {
              volume.named = ShardSet.ALL;
              return null;
            },
            loop);
  }
}
