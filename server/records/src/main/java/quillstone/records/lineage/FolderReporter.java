package quillstone.records.lineage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.stream.Stream;
import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.ControllerFolders;
import quillstone.model.schema.Offsite;
import quillstone.model.schema.Standby;

/**
 * Keeps a controller's part of the cluster's and each standby's {@link ControllerFolders}. Owned by
 * the loop.
 */
public final class FolderReporter {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final ControlClient client;
  private final NodeId self;
  private final ControllerFolders.Folder folder;
  private boolean reporting;

  private FolderReporter(
      Loop loop, ControlClient client, NodeId self, ControllerFolders.Folder folder) {
    this.loop = loop;
    this.client = client;
    this.self = self;
    this.folder = folder;
  }

  public static void start(
      Loop loop, ControlClient client, NodeId self, ControllerFolders.Folder folder) {
    var reporter = new FolderReporter(loop, client, self, folder);
    client.watch(loop, _ -> reporter.review());
  }

  private void review() {
    ClusterState state = client.state();
    Offsite offsite = state.catalog().offsite();
    if (reporting
        || state.featureVersion() < FeatureVersion.COVERAGE
        || state.catalog().shards().isEmpty()
        || Stream.concat(
                Stream.of(offsite.branch().folders()),
                offsite.standbys().stream().map(Standby::knownFolders))
            .allMatch(known -> known.after(self, folder).equals(known))) {
      return;
    }
    reporting = true;
    var own = new OffsiteCommand.Locate(self, folder, client.controllers());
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
