package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.replication.Retry;
import quillstone.replication.log.CopyClaims.Unread;
import quillstone.replication.log.Frame;
import quillstone.replication.log.FrameScan;
import quillstone.replication.log.Pieces;

/**
 * The files of the log that had unreadable blocks at a start, and were replaced by copies with
 * zeros there. The peers' disks may have failed too, and all may work again. So each is read again
 * and again, and goes only after a reading that began once its shards served. What it gives is
 * taken like a peer's changes, so each id keeps its greatest version.
 *
 * <p>Once all of the log has been read, its copies are {@linkplain LostCopies regained}.
 *
 * <p>Shards that serve by an override have made up for nothing. The files then stay until all of
 * them has been read, or the operator has deleted them.
 */
final class KeptLogs {
  private static final long PAUSE_NANOS = SECONDS.toNanos(10);

  /** An empty file that says that there was an override. It is found and goes with the others. */
  private static final String NOTE = "override" + Disk.UNREADABLE;

  private final ReplicaContext local;
  private final Disk disk;
  private final CompletableFuture<Void> gone = new CompletableFuture<>();

  /** The shards that may lack something that the files have. */
  private ShardSet needing;

  private List<FileInfo> files;
  private boolean overridden;

  /** Those with a block that the latest reading could not read. */
  private final TreeSet<String> unread = new TreeSet<>();

  /** What the start and this reading have found of a log that was cut short, if any was. */
  private @Nullable Pieces pieces;

  private List<String> filesOfPieces = List.of();
  private List<String> alarms = List.of();
  private boolean reading;
  private long dueNanos;

  KeptLogs(ReplicaContext local, Disk disk, List<FileInfo> files) {
    this.local = local;
    this.disk = disk;
    this.files = files;
    overridden = files.stream().anyMatch(file -> file.name().equals(NOTE));
    needing = local.store.shards().union(local.store.incomplete());
    dueNanos = local.loop.nanos();
    if (files.isEmpty()) {
      gone.complete(null);
    }
  }

  /** Completes once none is left. Until then they may have text that is to be erased. */
  CompletableFuture<Void> gone() {
    return gone;
  }

  /** Call it before the shards serve. */
  void noteOverridden(ShardSet shards) {
    if (!files.isEmpty() && !overridden && shards.intersects(needing)) {
      overridden = true;
      Retry.untilDone(
          local.loop, "noting an override", () -> disk.replace(NOTE, new byte[0]), () -> {});
    }
  }

  List<String> names() {
    return files.stream().map(FileInfo::name).toList();
  }

  List<String> alarms() {
    return alarms;
  }

  void readIfDue() {
    if (files.isEmpty() || reading) {
      return;
    }
    needing = needing.intersect(local.seating().wanted());
    ShardSet served = local.repaired();
    boolean mayBeLast = served.containsAll(needing) && alarms.isEmpty();
    if (local.seating().superseded() || (!mayBeLast && local.loop.nanos() - dueNanos < 0)) {
      return;
    }
    reading = true;
    unread.clear();
    Retry.untilAnswered(
        local.loop,
        "listing the log",
        disk::list,
        listed -> {
          files = listed.stream().filter(file -> file.name().endsWith(Disk.UNREADABLE)).toList();
          Unread log = local.lostCopies.unreadLog();
          pieces = log != null && names().containsAll(log.files()) ? new Pieces(log.found()) : null;
          filesOfPieces = log == null ? List.of() : log.files();
          ShardSet shards = needing.intersect(local.holdings.held());
          read(0, shards, whole -> ended(whole, shards, served));
        });
  }

  private void ended(boolean whole, ShardSet read, ShardSet served) {
    if (whole && unread.isEmpty() && pieces != null && pieces.isWhole()) {
      local.lostCopies.noteLogRead(read, pieces, local.self);
    }
    alarms = overridden ? unread.stream().map(KeptLogs::alarmFor).toList() : List.of();
    if (whole && alarms.isEmpty()) {
      needing = needing.minus(served);
    }
    dueNanos = local.loop.nanos() + PAUSE_NANOS;
    if (needing.isEmpty() || files.isEmpty()) {
      needing = ShardSet.EMPTY;
      deleteAll();
    } else {
      reading = false;
    }
  }

  private static String alarmFor(String name) {
    return ("log/%s cannot be read, and may have writes that an override left out. This node erases"
            + " nothing until it can be read, or you delete it")
        .formatted(name);
  }

  /** Says in the end whether all that could be read is durable in the log. */
  private void read(int file, ShardSet shards, Consumer<Boolean> then) {
    if (file == files.size() || shards.isEmpty()) {
      then.accept(true);
    } else {
      new Reading(files.get(file), shards, () -> then.accept(false))
          .start(() -> read(file + 1, shards, then));
    }
  }

  private void deleteAll() {
    if (files.isEmpty()) {
      gone.complete(null);
      return;
    }
    String name = files.getFirst().name();
    files = files.subList(1, files.size());
    Retry.untilDone(local.loop, "deleting " + name, () -> disk.delete(name), this::deleteAll);
  }

  private final class Reading extends FrameScan {
    private final FileInfo file;
    private final ShardSet shards;
    private final Runnable onFailure;
    private final List<Change> found = new ArrayList<>();

    Reading(FileInfo file, ShardSet shards, Runnable onFailure) {
      this.file = file;
      this.shards = shards;
      this.onFailure = onFailure;
    }

    @Override
    protected void read(long offset, int length, Consumer<byte[]> then) {
      var bytes = ByteBuffer.allocate(Math.clamp(file.bytes() - offset, 0, length));
      fill(offset, bytes, () -> then.accept(bytes.array()));
    }

    /** Leaves zeros for the blocks that cannot be read. */
    private void fill(long offset, ByteBuffer bytes, Runnable then) {
      int length = bytes.capacity();
      local.loop.when(
          disk.read(file.name(), offset, length),
          read -> {
            bytes.put(0, read);
            then.run();
          },
          _ -> {
            long first = offset / Disk.BLOCK_BYTES;
            long last = (offset + length - 1) / Disk.BLOCK_BYTES;
            if (last <= first) {
              unread.add(file.name());
              then.run();
              return;
            }
            int half = (int) ((first + last + 1) / 2 * Disk.BLOCK_BYTES - offset);
            fill(
                offset,
                bytes.slice(0, half),
                () -> fill(offset + half, bytes.slice(half, length - half), then));
          });
    }

    @Override
    protected void found(Frame frame, boolean sealed) {
      // A later log goes on from where this one was cut short, and so would hide its gaps.
      if (pieces != null && filesOfPieces.contains(file.name())) {
        pieces.add(file.name(), frame, sealed);
      }
      frame.batches().forEach(batch -> batch.changesOf(shards).forEach(found::add));
    }

    @Override
    protected void damagedAt(long offset) {
      // The start has reported it.
    }

    @Override
    protected void pause(Runnable resume) {
      List<Change> changes = List.copyOf(found);
      found.clear();
      local.loop.when(
          local.store.heads(changes.stream().map(Change::key).toList()),
          heads -> take(changes, heads, resume),
          _ -> onFailure.run());
    }

    private void take(List<Change> changes, List<Head> heads, Runnable then) {
      List<Change> lacking =
          IntStream.range(0, changes.size())
              .filter(i -> changes.get(i).version().addsTo(heads.get(i).version()))
              .mapToObj(changes::get)
              .toList();
      local.renumbering.screen(shards, lacking, kept -> log(kept, then), onFailure);
    }

    private void log(List<Change> changes, Runnable then) {
      if (local.holdings.held().containsAll(shards)) {
        local.intake.after(local.intake.take(shards, changes, /* inBulk= */ true), then);
      } else {
        onFailure.run();
      }
    }
  }
}
