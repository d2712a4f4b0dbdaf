package quillstone.simulation.records;

import static quillstone.simulation.oracle.Promise.PROGRESS_AFTER_HEALING;
import static quillstone.simulation.oracle.Promise.RESTORE_ENDS_WHOLE;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.control.RestoreProgress;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleWriter;
import quillstone.simulation.Dice;
import quillstone.simulation.client.Client;
import quillstone.simulation.client.Workload;
import quillstone.simulation.cluster.SimCluster;
import quillstone.testkit.world.Delay;

/**
 * Restores a backup of the workload's ids as a careless operator would. It sends bundles in any
 * order, again and again, some of them from another backup, and keeps trying to end the restore.
 */
public final class RestoreDriver {
  private static final String BACKUP = "monday";
  private static final String OTHER_BACKUP = "tuesday";
  private static final long PATIENCE_NANOS = 60 * SECONDS;
  private static final Delay PAUSE = Delay.anyScale(MILLIS, 60 * MILLIS);
  private static final Delay TIMEOUT = Delay.anyScale(2 * MILLIS, 500 * MILLIS);

  /** What the backup has of one id. */
  private record Entry(String id, boolean live, long external) {}

  private record Piece(int part, int number, boolean last, List<Entry> entries) {}

  private final SimCluster cluster;
  private final Dice dice;
  private final Workload workload;
  private final int parts;
  private final List<Piece> pieces = new ArrayList<>();
  private final List<Piece> unsettled = new ArrayList<>();
  private boolean begun;

  /** Starts at once. */
  public RestoreDriver(SimCluster cluster, Dice dice, Workload workload) {
    this.cluster = cluster;
    this.dice = dice;
    this.workload = workload;
    parts = dice.oneOf(1, 1, 2);
    int bundles = dice.oneOf(1, 2);
    for (int i = 0; i < parts * bundles; i++) {
      pieces.add(
          new Piece(i / bundles, i % bundles, i % bundles == bundles - 1, new ArrayList<>()));
    }
    for (String id : workload.ids()) {
      dice.among(pieces).entries.add(new Entry(id, !dice.oneIn(4), dice.oneOf(0, 3, 1000)));
    }
    unsettled.addAll(pieces);
    step();
  }

  /** In a healed cluster the restore must come to its end. */
  public void awaitEnd() {
    for (long waited = 0; !hasEnded(); waited += 10 * MILLIS) {
      if (waited >= PATIENCE_NANOS) {
        throw PROGRESS_AFTER_HEALING.broken("the restore does not end");
      }
      cluster.world().runFor(10 * MILLIS);
    }
  }

  private boolean hasEnded() {
    Ledger ledger = cluster.register().ledger();
    boolean ended = ledger != null && !ledger.restoring();
    if (ended && !unsettled.isEmpty()) {
      throw RESTORE_ENDS_WHOLE.broken("it has ended without " + unsettled);
    }
    return ended;
  }

  private void step() {
    if (hasEnded()) {
      return;
    }
    cluster.world().after(dice.nanos(PAUSE), this::step);
    List<Client> clients = Client.all(cluster);
    if (clients.isEmpty()) {
      return;
    }
    Client client = dice.among(clients);
    var progress = new RestoreProgress(client.node().control(), 0);
    if (dice.oneIn(3)) {
      var _ = progress.end();
    } else if (!begun) {
      var _ = begin(progress, BACKUP, parts).thenRun(() -> begun = true);
    } else if (dice.oneIn(6)) {
      sendEmptyOtherBackup(client, progress);
    } else {
      send(client, progress, dice.among(pieces));
    }
  }

  /** These backups have no takedowns, so all are in place from the start, and no routings. */
  private static CompletableFuture<?> begin(RestoreProgress progress, String backup, int parts) {
    boolean unrouted = progress.client().state().featureVersion() >= FeatureVersion.ROUTED_ORDER;
    return progress.begin(new Command.BeginRestore(backup, parts, List.of(), 0, true, 0, unrouted));
  }

  private void sendEmptyOtherBackup(Client client, RestoreProgress progress) {
    var place = new BundleWriter.Place(OTHER_BACKUP, 0, 0);
    var writer = new BundleWriter(client, progress);
    var _ =
        begin(progress, OTHER_BACKUP, 1)
            .handle((_, _) -> place)
            .thenCompose(
                _ -> writer.write(place, new Bundle(List.of(), true), WriteTerms.within(SECONDS)));
  }

  private void send(Client client, RestoreProgress progress, Piece piece) {
    var place = new BundleWriter.Place(BACKUP, piece.part, piece.number);
    var bundle = new Bundle(piece.entries.stream().map(this::write).toList(), piece.last);
    var _ =
        new BundleWriter(watching(client, piece), progress)
            .write(place, bundle, WriteTerms.within(dice.nanos(TIMEOUT)));
  }

  /** Each try has a body of its own, by which the oracle tells them apart. */
  private Write write(Entry entry) {
    return (entry.live
            ? workload.put(entry.id, entry.external)
            : new Write(Action.DELETE, entry.id, entry.external, new byte[0]))
        .asRestored();
  }

  private Documents watching(Client client, Piece piece) {
    return new Documents() {
      @Override
      public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
        return client
            .write(writes, terms)
            .thenApply(
                outcomes -> {
                  if (outcomes.stream().allMatch(RestoreDriver::isFinal)) {
                    unsettled.remove(piece);
                  }
                  return outcomes;
                });
      }

      @Override
      public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
        return client.get(ids, timeoutNanos);
      }
    };
  }

  /** The oracle holds the cluster to these answers. It does not ask the code that it judges. */
  private static boolean isFinal(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written _ -> true;
      case Outcome.Refused(Outcome.Reason why, _) ->
          why == Outcome.Reason.TAKEN_DOWN || why == Outcome.Reason.VERSION_CONFLICT;
      case Outcome.Unknown _, Outcome.Found _ -> false;
    };
  }
}
