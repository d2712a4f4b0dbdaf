package quillstone.replication.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardImport;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/** Streams one peer's export into an import, and puts that in the place of its shards. */
final class ExportReader {
  private final PullSteps talk;
  private final PullRoom room;
  private final Reply.Exported export;
  private final ShardSet shards;
  private final ShardImport files;
  private final Consumer<Reply.@Nullable Exported> onEnd;
  private CompletableFuture<Boolean> written = completedFuture(true);
  private long bytesLeft;

  private ExportReader(
      PullSteps talk,
      PullRoom room,
      Reply.Exported export,
      Consumer<Reply.@Nullable Exported> onEnd) {
    this.talk = talk;
    this.room = room;
    this.export = export;
    this.onEnd = onEnd;
    shards = export.contents().shards();
    bytesLeft = export.contents().bytes();
    files = talk.local.store.receive(shards);
    talk.onClose(files::abort);
  }

  /** In the end gives the export, or null unless its files fitted and proved sound. */
  static void read(
      PullSteps talk,
      PullRoom room,
      Reply.Exported export,
      Consumer<Reply.@Nullable Exported> onEnd) {
    new ExportReader(talk, room, export, onEnd).ask(0);
  }

  private void ask(long number) {
    if (!room.admitsFiles(export.export(), bytesLeft, export.contents().erasureBytes())) {
      // Unfinished files could not wait for room: no takedown reaches them.
      giveUp();
      return;
    }
    talk.ask(
        shards,
        new Request.ReadPiece(export.export(), number),
        reply -> {
          switch (reply) {
            case Reply.Piece(ShardExport.Piece piece) ->
                talk.await(written, sound -> take(number, piece, sound));
            case Reply.Done _ -> ask(number);
            default -> giveUp();
          }
        });
  }

  /** One piece is written while the next is on its way. */
  private void take(long number, ShardExport.Piece piece, boolean soundSoFar) {
    if (!soundSoFar) {
      giveUp();
      return;
    }
    written = files.write(piece.bytes()).handle((_, failure) -> failure == null);
    bytesLeft = Math.max(0, bytesLeft - piece.bytes().length);
    talk.pace(
        piece.bytes().length,
        piece.last() ? () -> talk.await(written, _ -> finish()) : () -> ask(number + 1));
  }

  private void giveUp() {
    files.abort();
    room.forgetFiles(export.export());
    onEnd.accept(null);
  }

  private void finish() {
    room.forgetFiles(export.export());
    talk.local.imports.replace(
        shards,
        files,
        sound -> {
          talk.local.intake.noteImport();
          talk.ifOpen(() -> finished(sound));
        });
  }

  private void finished(boolean sound) {
    talk.local.imported.increment(sound ? shards.size() : 0);
    onEnd.accept(sound ? export : null);
  }
}
