package quillstone.checker.fault;

import static quillstone.checker.history.Promise.RESTORE_COMES_FIRST;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;
import quillstone.checker.load.BackupReader;
import quillstone.checker.load.Endpoint;
import quillstone.checker.load.Endpoint.Call;

/** Takes a backup while a node lags, and reads it from a new cluster. */
record Restore(LocalCluster cluster, Strikes strikes, Consumer<Event> history) {
  void run(String laggard, Supplier<BackupReader> readers)
      throws IOException, InterruptedException, StuckException {
    strikes.makeStale(laggard);
    BackupReader reader = readers.get();
    Path folder = cluster.backUp();
    strikes.hold();
    reader.beforeExport();
    cluster.exportTakedowns(folder);
    cluster.clearFaults(List.of(laggard));
    try (LocalCluster restored = cluster.beside(folder)) {
      restored.up(3, strikes.placement().size(), "512m", List.of("--restoring"));
      Endpoint via = restored.coordinators().getFirst();
      checkUnfinished(via);
      restored.restore();
      if (!reader.readFrom(via)) {
        throw new StuckException("A restored cluster does not answer.");
      }
      var status = new Status(restored::coordinators);
      status.awaitHealthy();
      status.awaitAcknowledgedWrites(strikes.placement().size());
    }
  }

  private void checkUnfinished(Endpoint via) {
    expect(via, new Call("GET", "/archive/_takedowns", ""), 409);
    expect(via, new Call("GET", "/archive/_backup", ""), 409);
    expect(via, new Call("PUT", "/archive/_doc/early", "{}"), 503);
    expect(via, new Call("DELETE", "/archive/_doc/early", ""), 503);
    expect(via, new Call("GET", "/_cluster/health?wait_for_status=green&timeout=1s", ""), 408);
  }

  private void expect(Endpoint via, Call call, int status) {
    Endpoint.Reply reply = via.send(call, Event.PATIENCE);
    if (reply.status() != status) {
      history.accept(new Breach(RESTORE_COMES_FIRST, call + " got " + reply));
    }
  }
}
