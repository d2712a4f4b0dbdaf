package quillstone.replication.replica;

import java.util.function.Consumer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.store.ShardImport;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.replica.PullSteps.Purpose;

/**
 * Copies one shard's files from a peer. They replace what is here, so this is only for a shard that
 * is empty and takes no writes: replacing it is then the same as adding to it.
 */
final class FileCopy {
  private final PullSteps talk;
  private final PullRoom room;
  private final int shard;
  private final Reply.Exported export;
  private final ShardImport files;
  private final Consumer<Reply.Moment> onCopied;
  private final Runnable otherwise;
  private long bytesLeft;

  private FileCopy(
      PullSteps talk,
      PullRoom room,
      int shard,
      Reply.Exported export,
      Consumer<Reply.Moment> onCopied,
      Runnable otherwise) {
    this.talk = talk;
    this.room = room;
    this.shard = shard;
    this.export = export;
    this.bytesLeft = export.files().stream().mapToLong(FileInfo::bytes).sum();
    this.files = talk.local.store.receive(shard);
    this.onCopied = onCopied;
    this.otherwise = otherwise;
    talk.onClose(files::abort);
  }

  /**
   * Copies the files if that is safe, and they fit and prove sound.
   *
   * @param onCopied takes the moment that the files are of
   */
  static void attempt(
      PullSteps talk,
      PullRoom room,
      int shard,
      Consumer<Reply.Moment> onCopied,
      Runnable otherwise) {
    ReplicaContext local = talk.local;
    boolean relied = talk.purpose() != Purpose.MOVE && !local.seating().blank().contains(shard);
    // A kept file of the log may give the shard changes at any time.
    if (relied || !local.keptLogs.gone().isDone()) {
      otherwise.run();
      return;
    }
    Consumer<Reply> start =
        reply ->
            new FileCopy(talk, room, shard, (Reply.Exported) reply, onCopied, otherwise).copy(0, 0);
    talk.awaitTicket(
        local.intake.ticketOfAllTaken(),
        () ->
            talk.await(
                local.store.scan(shard, "", 1),
                own -> {
                  if (own.isEmpty()) {
                    talk.ask(ShardSet.of(shard), new Request.Export(), start);
                  } else {
                    otherwise.run();
                  }
                }));
  }

  private void copy(int index, long offset) {
    if (index == export.files().size()) {
      finish();
      return;
    }
    if (!room.admitsFiles(bytesLeft)) {
      // Unfinished files could not wait for room: no takedown reaches them.
      giveUp();
      return;
    }
    FileInfo file = export.files().get(index);
    talk.ask(
        ShardSet.of(shard),
        new Request.ReadFile(export.export(), file.name(), offset),
        reply -> {
          byte[] bytes = ((Reply.FileBytes) reply).bytes();
          long end = offset + bytes.length;
          if (bytes.length == 0 && end < file.bytes()) {
            giveUp();
            return;
          }
          bytesLeft -= bytes.length;
          Runnable next = end < file.bytes() ? () -> copy(index, end) : () -> copy(index + 1, 0);
          talk.await(files.write(file.name(), bytes), _ -> talk.pace(bytes.length, next));
        });
  }

  private void giveUp() {
    files.abort();
    otherwise.run();
  }

  private void finish() {
    talk.onClose(() -> {});
    talk.local.imports.replace(shard, files, sound -> talk.ifOpen(() -> finished(sound)));
  }

  private void finished(boolean sound) {
    if (sound) {
      talk.local.imported.increment();
      onCopied.accept(export.moment());
    } else {
      otherwise.run();
    }
  }
}
