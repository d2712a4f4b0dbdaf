package quillstone.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.cli.legacy.UnboundRestoreCheck;
import quillstone.cli.text.Terminal;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BundleWriter.Place;
import quillstone.records.backup.Manifest;

/** Fills a new cluster, or a new index, from a backup, takedowns first. */
@Command(
    name = "restore",
    sortOptions = false,
    description =
        "Fills a cluster that was created with --restoring from a backup, or creates and fills the index that --collection names. The takedowns made since the backup go in first.")
public final class RestoreCommand implements Callable<Integer> {

  private static final int LEAST_WRITERS = 32;
  private static final int WRITERS_PER_NODE = 2;

  @Parameters(paramLabel = "FOLDER", description = "A folder that the command backup filled.")
  Path path = Path.of("");

  @Option(
      names = "--takedowns",
      paramLabel = "FILE",
      description = "The latest list from the command receipts.")
  @Nullable Path takedowns;

  @Option(
      names = "--no-takedowns-since-backup",
      description = "Your word that nothing has been taken down since the backup began.")
  boolean noTakedowns;

  @Option(
      names = "--list-of-successor",
      description =
          "Your word that the list's cluster took the place of the backup's, and was no drill beside it.")
  boolean ofSuccessor;

  @Option(
      names = "--public-key",
      paramLabel = "FILE",
      description =
          "The key that the list must be signed with. Without it: the one that the backup names.")
  @Nullable Path publicKey;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description =
          "Other fields and analyzers than the backup's, with which the cluster was created or the index is to be.")
  @Nullable Path otherMapping;

  @Option(names = "--resume", description = "Go on with a restore that was cut short.")
  boolean resume;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description =
          "How many requests of 1 MB to send at once. Without it: two for each data node, and at least 32.")
  @Nullable Integer parallel;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      converter = ShardShare.Parser.class,
      description =
          "Write only the Kth of N shares of the shards, while other commands write the rest. It implies --resume.")
  @Nullable ShardShare part;

  @Mixin final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (noTakedowns == (takedowns != null)) {
      throw new IllegalArgumentException(
          "a backup may hold documents that have been taken down since. Give either --takedowns with the latest list from `quillstone receipts`, or --no-takedowns-since-backup");
    }
    Backup backup = Backup.open(path);
    try (var earlier = new EarlierTakedowns(backup)) {
      restore(backup, earlier);
    }
    return 0;
  }

  private void restore(Backup backup, EarlierTakedowns earlier)
      throws IOException, InterruptedException {
    Manifest manifest = backup.manifest();
    Instant listAsOf =
        takedowns == null ? null : earlier.readList(takedowns, ofSuccessor, publicKey);
    var tally = new Tally("restored");
    RestoredMapping mapping =
        otherMapping == null
            ? RestoredMapping.ownOf(backup.folder(), manifest)
            : RestoredMapping.read(otherMapping);
    if (mapping.isOther()) {
      mapping.requireFitOfDocuments(backup, manifest.shards(), ParallelWork.localParallel());
    }
    RestoreRequests.createFor(manifest, mapping.definition(), connection);
    try (var session = new Session(connection)) {
      mapping.requireFitOfIndex(session.mapping());
      var requests = new RestoreRequests(session);
      requireReady(requests);
      ParallelWork.forEach(manifest.shards(), ParallelWork.localParallel(), backup::verify);
      earlier.compare(ParallelWork.localParallel());
      UnboundRestoreCheck.requireAllFromBackup(requests.unboundWrites(), backup, path);
      ShardShare share = part == null ? ShardShare.ALL : part;
      int writers =
          parallel == null
              ? Math.clamp(
                  WRITERS_PER_NODE * session.dataNodes() / share.of(),
                  LEAST_WRITERS,
                  ParallelWork.MAX_PARALLEL)
              : ParallelWork.requireParallel(parallel);
      RestoreRequests.Progress begun = requests.beginRestore(manifest, listAsOf, false);
      if (begun.ofWholeCluster()) {
        restoreSettings(session, manifest.settings());
      }
      // Once these are acknowledged the cluster refuses their documents, and never stores the text.
      earlier.restore(requests, writers);
      RestoreRequests.Progress progress = requests.beginRestore(manifest, listAsOf, true);
      Set<Integer> finished = progress.finished();
      if (!finished.isEmpty()) {
        System.out.printf(
            Locale.ROOT, "%,d of the backup's shards were restored earlier.%n", finished.size());
      }
      String name = manifest.fingerprint();
      List<Place> places =
          IntStream.range(0, manifest.shards())
              .filter(shard -> share.has(shard) && !finished.contains(shard))
              .mapToObj(
                  shard -> new Place(name, shard, progress.nextBundles().getOrDefault(shard, 0)))
              .toList();
      int ofEach = Math.max(1, writers / Math.max(1, places.size()));
      var restorer = new ShardRestorer(requests, backup, mapping.isOther(), ofEach, tally);
      ParallelWork.forEach(places.size(), writers, i -> restorer.restore(places.get(i)));
      if (part == null || requests.isRestored(manifest, listAsOf)) {
        requests.endRestore(begun);
      } else {
        System.out.println(
            "This part is written. The command that writes the last one ends the restore.");
      }
    }
    System.out.println(tally.summary());
  }

  /** Before any document, since searches see those. What the operator has set here since stays. */
  private static void restoreSettings(Session session, @Nullable Map<String, String> ofBackup)
      throws IOException, InterruptedException {
    if (ofBackup == null) {
      System.out.println(
          "This backup is of an earlier release, and lacks the cluster's settings. If you had set any, such as search.default_allow_partial_results, set them again.");
      return;
    }
    Map<String, String> own = session.clusterSettings();
    var lacking = new TreeMap<>(ofBackup);
    lacking.keySet().removeAll(own.keySet());
    if (!lacking.isEmpty()) {
      session.configure(lacking);
    }
    ofBackup.forEach(
        (name, value) -> {
          String set = own.getOrDefault(name, value);
          System.out.println(
              Terminal.safe(
                  "The setting %s is %s, %s."
                      .formatted(
                          name,
                          set,
                          set.equals(value)
                              ? "as in the backup"
                              : "as it was set here, where the backup has " + value)));
        });
  }

  private void requireReady(RestoreRequests requests) throws IOException, InterruptedException {
    // A cluster that was not created for a restore refuses any bundle, and says why.
    requests.restoreTakedowns(List.of(), false);
    String any = "/_search?size=1&_source=false&timeout=20s&allow_partial_search_results=false";
    if (!resume
        && part == null
        && !requests.session().get(any).json().required("hits").required("hits").isEmpty()) {
      throw new IOException(
          "this cluster already has documents, which the backup's would be mixed with. To keep them and add the rest, as after a restore that was cut short, give --resume");
    }
  }
}
