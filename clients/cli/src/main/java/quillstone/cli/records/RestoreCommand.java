package quillstone.cli.records;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.Stores;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.cli.legacy.UnboundRestoreCheck;
import quillstone.cli.text.Terminal;
import quillstone.model.schema.Mapping;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BundleWriter.Place;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.RestoreGate;

/** Fills a new cluster, or a new index, from a backup, takedowns first. */
@Command(
    name = "restore",
    sortOptions = false,
    description =
        "Fills a cluster that was created with --restoring from a backup, or creates and fills the index that --collection names. The takedowns made since the backup go in first.")
public final class RestoreCommand implements Callable<Integer> {

  private static final int LEAST_WRITERS = 32;
  private static final int WRITERS_PER_NODE = 2;
  private static final String IF_LEFT_OUT =
      "Use an export from after those copies were merged in. If there can be none, add --even-if-left-out";

  @Parameters(
      paramLabel = "FOLDER",
      converter = Location.Parser.class,
      description = "A folder or s3://BUCKET/PATH that the command backup filled.")
  Location path = new Location.Local(Path.of(""));

  @Mixin final Stores stores = new Stores();

  @Option(
      names = "--takedowns",
      converter = Location.Parser.class,
      paramLabel = "FILE",
      description = "The latest list from the command receipts.")
  @Nullable Location takedowns;

  @Option(
      names = "--takedowns-from",
      split = ",",
      paramLabel = "URL",
      description = "In place of a list: the coordinators of the cluster that holds a standby.")
  @Nullable List<URI> standby;

  @Mixin final SecondSite secondSite = new SecondSite();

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
      names = "--list-of",
      paramLabel = "INDEX",
      description = "Your word that this index, whose list it is, had the backup's documents.")
  @Nullable String listOf;

  @Option(
      names = "--even-if-left-out",
      description =
          "Take a backup or list that was made while an override had left out a copy, and may lack writes and takedowns.")
  boolean evenIfLeftOut;

  @Option(
      names = "--copy-of",
      paramLabel = "INDEX",
      description =
          "Your word that the backup has the documents of this index of the cluster. The two then share their takedowns, for good, and the backup's may remove its documents. Repeat it for each such index.")
  List<String> copyOf = new ArrayList<>();

  @Option(
      names = "--lineage",
      paramLabel = "join|separate",
      description = "With separate, the restored index shares its takedowns with no other.")
  String lineage = "join";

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

  private boolean verified;
  private boolean routed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Stream.of(noTakedowns, takedowns != null, standby != null).filter(it -> it).count() != 1) {
      throw new IllegalArgumentException(
          "a backup may hold documents that have been taken down since. Give either --takedowns with the latest list from `quillstone receipts`, --takedowns-from with a standby's cluster, or --no-takedowns-since-backup");
    }
    if (!lineage.equals("join") && !(lineage.equals("separate") && copyOf.isEmpty())) {
      throw new IllegalArgumentException("--lineage must be join, or separate without --copy-of");
    }
    if (standby != null && publicKey != null) {
      throw new IllegalArgumentException(
          "--public-key is for a list: a standby is known by its certificate");
    }
    if (parallel != null) {
      var _ = ParallelWork.requireParallel(parallel);
    }
    Backup backup = Backup.open(stores.backupAt(path));
    for (Instant rival = null; ; resume = true) {
      try (var earlier = new EarlierTakedowns(backup)) {
        restore(backup, earlier, readList(backup, earlier, rival));
        return 0;
      } catch (RestoreRequests.LaterListException e) {
        if (standby == null || e.asOf().equals(rival)) {
          throw e;
        }
        rival = e.asOf();
      }
    }
  }

  /**
   * Each part's command reads the standby at a time of its own. What it reads after a rival did has
   * all of that one's takedowns, so it can stand for the same list, and the two do not take turns.
   */
  private @Nullable ReceiptList readList(
      Backup backup, EarlierTakedowns earlier, @Nullable Instant rival)
      throws IOException, InterruptedException {
    var word = new ReceiptList.Word(ofSuccessor, listOf);
    if (standby == null) {
      return takedowns == null
          ? null
          : earlier.readList(stores.linesAt(takedowns), word, publicKey);
    }
    ReceiptList list =
        earlier.readList(StandbyList.find(secondSite.at(standby), backup.manifest(), word));
    return rival == null || rival.isAfter(list.asOf()) ? list : list.datedAt(rival);
  }

  /** Creates and writes nothing until every check has passed. */
  private void restore(Backup backup, EarlierTakedowns earlier, @Nullable ReceiptList list)
      throws IOException, InterruptedException {
    Manifest manifest = backup.manifest();
    if (!evenIfLeftOut) {
      LeftOutCopies.requireNone(manifest.origin(), path.toString(), IF_LEFT_OUT);
      if (list != null) {
        LeftOutCopies.requireNone(list.origin(), list.name(), IF_LEFT_OUT);
      }
    }
    RestoredMapping mapping =
        otherMapping == null
            ? RestoredMapping.ownOf(backup.folder(), manifest)
            : RestoredMapping.read(otherMapping);
    try (var session = new Session(connection, /* mayBeDeleted= */ connection.namesCollection())) {
      var source =
          new RestoreSource(
              manifest,
              list,
              RestoreSource.identityIn(session, manifest, list),
              copyOf,
              lineage.equals("separate"));
      RestoreRequests existing = session.indexExists() ? open(session, source, mapping) : null;
      boolean guarded = source.requirePlaceIn(session);
      if (!verified) {
        ParallelWork.forEach(manifest.shards(), ParallelWork.localParallel(), backup::verify);
        routed = hasRoutings(backup);
        verified = true;
      }
      if (routed && !guarded) {
        throw new IOException(RestoreGate.UPGRADE_FIRST);
      }
      earlier.compare(ParallelWork.localParallel());
      IdSet takenDown = takenDownIds(earlier, existing);
      Mapping grown =
          mapping.grownBy(
              backup, takenDown, existing == null ? mapping.definition() : session.mapping());
      earlier.forEach(
          parallel == null ? LEAST_WRITERS : parallel,
          some -> source.requireHarmless(session, some));
      if (existing != null) {
        fill(existing, backup, earlier, takenDown, grown);
        return;
      }
      source.createIndex(session, mapping.definition());
      try (var created = new Session(connection)) {
        fill(open(created, source, mapping), backup, earlier, takenDown, grown);
      }
    }
  }

  /** Under another mapping, their documents must neither add a field nor be refused by one. */
  private IdSet takenDownIds(EarlierTakedowns earlier, @Nullable RestoreRequests existing)
      throws IOException, InterruptedException {
    var ids = new IdSet.Builder();
    if (otherMapping != null) {
      earlier.forEach(1, some -> some.forEach(takedown -> ids.add(takedown.id())));
      if (existing != null) {
        var _ =
            Export.begin(existing.session(), "/_takedowns", true)
                .writeList(OutputStream.nullOutputStream(), ids::add);
      }
    }
    return ids.build();
  }

  private RestoreRequests open(Session session, RestoreSource source, RestoredMapping mapping)
      throws IOException, InterruptedException {
    mapping.requireFitOfIndex(session.mapping());
    RestoreRequests requests = RestoreRequests.to(session, source);
    requireReady(requests);
    return requests;
  }

  private void fill(
      RestoreRequests requests,
      Backup backup,
      EarlierTakedowns earlier,
      IdSet takenDown,
      @Nullable Mapping grown)
      throws IOException, InterruptedException {
    Manifest manifest = backup.manifest();
    Session session = requests.session();
    long removals =
        manifest.total(Manifest.Part::deletions) + manifest.total(Manifest.Part::takedowns);
    var tally =
        new Tally(removals == 0 ? "restored" : "restored, counting deletions and takedowns");
    UnboundRestoreCheck.requireAllFromBackup(requests.unboundWrites(), backup, path.toString());
    ShardShare share = part == null ? ShardShare.ALL : part;
    int writers =
        parallel == null
            ? Math.clamp(
                WRITERS_PER_NODE * session.dataNodes() / share.of(),
                LEAST_WRITERS,
                ParallelWork.MAX_PARALLEL)
            : parallel;
    RestoreRequests.Progress begun = requests.beginRestore(false);
    if (begun.asksForRoutings() && !routed) {
      requests.vouchUnrouted();
    }
    if (begun.ofWholeCluster()) {
      restoreSettings(session, manifest.settings());
    }
    if (grown != null) {
      requests.addFields(grown);
    }
    // Once these are acknowledged the cluster refuses their documents, and never stores the text.
    earlier.restore(requests, begun.listParameter(), writers);
    RestoreRequests.Progress progress = requests.beginRestore(true);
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
    var restorer =
        new ShardRestorer(requests, backup, otherMapping != null, takenDown, ofEach, tally);
    ParallelWork.forEach(places.size(), writers, i -> restorer.restore(places.get(i)));
    if (part == null || requests.isRestored()) {
      requests.endRestore();
    } else {
      System.out.println(
          "This part is written. The command that writes the last one ends the restore.");
    }
    System.out.println(tally.summary());
  }

  /** The manifest does not say. */
  private static boolean hasRoutings(Backup backup) throws IOException, InterruptedException {
    var found = new AtomicBoolean();
    ParallelWork.forEach(
        backup.manifest().shards(),
        ParallelWork.localParallel(),
        shard -> {
          if (!found.get()) {
            backup.read(
                shard,
                (_, bundle) -> {
                  if (bundle.hasRoutings()) {
                    found.set(true);
                  }
                });
          }
        });
    return found.get();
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
    requests.restoreTakedowns(List.of(), "");
    if (!resume && part == null && requests.hasDocuments()) {
      throw new IOException(
          "this cluster already has documents, which the backup's would be mixed with. To keep them and add the rest, as after a restore that was cut short, give --resume");
    }
  }
}
