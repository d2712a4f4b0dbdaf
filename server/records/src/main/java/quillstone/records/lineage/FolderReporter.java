package quillstone.records.lineage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.ControllerFolders;
import quillstone.model.schema.Standby;

/** Keeps a controller's part of each standby's {@link ControllerFolders}. Owned by the loop. */
public final class FolderReporter {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final ControlClient client;
  private final OffsiteCommand.Locate own;
  private boolean reporting;

  private FolderReporter(Loop loop, ControlClient client, OffsiteCommand.Locate own) {
    this.loop = loop;
    this.client = client;
    this.own = own;
  }

  /** It is idle while there is no standby. */
  public static void start(Loop loop, ControlClient client, OffsiteCommand.Locate own) {
    var reporter = new FolderReporter(loop, client, own);
    client.watch(loop, _ -> reporter.review());
  }

  private void review() {
    ClusterState state = client.state();
    if (reporting
        || state.featureVersion() < FeatureVersion.COVERAGE
        || state.catalog().offsite().standbys().stream()
            .map(Standby::knownFolders)
            .allMatch(known -> known.after(own.node(), own.folder()).equals(known))) {
      return;
    }
    reporting = true;
    Runnable again =
        () -> {
          reporting = false;
          review();
        };
    loop.when(
        new CollectionOrders(client, Requester.INSIDE)
            .giveRepeatable(new CollectionCommand.OnOffsite(own)),
        _ -> loop.schedule(PAUSE_NANOS, again),
        _ -> loop.schedule(PAUSE_NANOS, again));
  }
}
