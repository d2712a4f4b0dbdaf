package quillstone.cli.records;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import quillstone.cli.client.Tally;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.records.backup.Backup;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter.Place;

/**
 * Writes a backup's shards to a cluster. All of a shard goes as pieces of one bundle, so several
 * can be on their way at once, and the controllers hear only of its end. Thread-safe.
 *
 * @param takenDown ids whose puts are not sent
 * @param atOnce how many pieces of a shard may be on their way
 */
record ShardRestorer(
    RestoreRequests requests,
    Backup backup,
    boolean otherMapping,
    IdSet takenDown,
    int atOnce,
    Tally tally) {
  /** Takes the place of the shard's first bundle that the controllers have not counted. */
  void restore(Place place) throws IOException, InterruptedException {
    var sent = new ArrayDeque<Future<?>>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        backup.read(
            place.part(),
            (_, bundle) -> {
              awaitAllBut(atOnce - 1, sent);
              sent.add(threads.submit(() -> send(place, bundle)));
            });
        awaitAllBut(0, sent);
      } finally {
        threads.shutdownNow();
      }
    }
    requests.finish(place);
  }

  private int send(Place place, Bundle piece) throws IOException, InterruptedException {
    List<Write> wanted =
        piece.writes().stream()
            .filter(write -> write.action() != Action.PUT || !takenDown.has(write.id()))
            .toList();
    int refused =
        piece.writes().size() - wanted.size() + requests.restorePiece(place, wanted, otherMapping);
    tally.done(piece.writes().size() - refused);
    tally.skippedTakenDown(refused);
    return refused;
  }

  private static void awaitAllBut(int count, ArrayDeque<Future<?>> sent)
      throws InterruptedException {
    try {
      while (sent.size() > count) {
        sent.remove().get();
      }
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }
}
