package quillstone.store.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.StoreSettings;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.Preparer;
import quillstone.store.state.SegmentBuilder;
import quillstone.store.upkeep.PatientReader;
import quillstone.store.upkeep.Workers;

/**
 * Rewrites a folder of format 1, by analyzing each current version again.
 *
 * <p>The new segments get names of their own, and the new manifest replaces the old one in a single
 * rename. A crash before that leaves the old folder whole, and the next start begins again. A crash
 * after it leaves old files, which the next start removes. Those of a damaged shard are kept.
 */
public final class LegacyMigration {
  private static final Logger LOG = LoggerFactory.getLogger(LegacyMigration.class);

  /** Saved rows only spared the old index some analysis at a start. */
  private static final Pattern EXPENDABLE =
      Pattern.compile(".*\\.(rows.*|scratch)|manifest\\.pending");

  private final LegacyManifest old;
  private final SegmentFiles files;
  private final Preparer preparer;
  private final StoreSettings settings;
  private final Queue<Integer> waiting;
  private final Set<Integer> damaged = ConcurrentHashMap.newKeySet();

  private LegacyMigration(
      LegacyManifest old, SegmentFiles files, Preparer preparer, StoreSettings settings) {
    this.preparer = preparer;
    this.old = old;
    this.files = files;
    this.settings = settings;
    waiting = new ConcurrentLinkedQueue<>(old.shards().keySet());
  }

  /** Does nothing to a folder that has no files of format 1, or that is of a later format. */
  public static void run(
      CollectionSpec collection, SegmentFiles files, Preparer preparer, StoreSettings settings)
      throws IOException {
    IndexFolder folder = files.folder();
    Manifest.Frame frame;
    try {
      frame =
          new PatientReader(folder, settings.badSectorAge())
              .read(Manifest.NAME, () -> Manifest.Frame.read(folder));
    } catch (CorruptSectionException _) {
      // Whoever opens the folder next reports it, and keeps the segments to be salvaged.
      frame = null;
    }
    if (frame != null && frame.version() > Manifest.VERSION) {
      return;
    }
    if (frame != null && frame.version() == LegacyManifest.VERSION) {
      LegacyManifest old = LegacyManifest.of(frame);
      Manifest.requireSame(old.collection(), collection, folder);
      removeExpendable(folder);
      new LegacyMigration(old, files, preparer, settings).migrate();
    }
    removeExpendable(folder);
  }

  private void migrate() throws IOException {
    Set<String> oldFiles =
        old.entriesOf(old.held()).stream().map(Manifest.Entry::file).collect(Collectors.toSet());
    files.keepOnly(oldFiles);
    files.retryRemovals();
    LOG.info("Migrating {} shards to index format {}", waiting.size(), Manifest.VERSION);
    var parts = new ArrayList<CompletableFuture<List<MaskedSource>>>();
    try (var threads = new Workers("index-migrate", settings.applyThreads())) {
      for (int i = 0; i < threads.threads(); i++) {
        // The old format compressed every source, and the operator has left no more room than that.
        parts.add(threads.call(() -> IndexFolder.packingTightly(this::migrateWaiting)));
      }
    }
    try {
      var entries = new ArrayList<Manifest.Entry>();
      for (CompletableFuture<List<MaskedSource>> part : parts) {
        for (MaskedSource built : part.join()) {
          entries.add(built.entry());
        }
      }
      ShardSet lost = ShardSet.of(damaged, shard -> shard);
      var damage = new Manifest.Damage(lost, old.entriesOf(lost), lost);
      new Manifest(
              old.collection(),
              old.held().minus(lost),
              entries,
              damage,
              preparer.unindexed().list())
          .write(files.folder());
    } catch (CompletionException e) {
      files.keepOnly(oldFiles);
      files.retryRemovals();
      throw new IOException(
          "cannot migrate the index, which is left as it was: " + e.getCause(), e.getCause());
    } finally {
      files.close();
    }
    LOG.info("The index is migrated");
  }

  private List<MaskedSource> migrateWaiting() throws IOException {
    var builder = new SegmentBuilder(files, settings.bufferBytes() / settings.applyThreads());
    try (var folder = new NIOFSDirectory(files.folder().path())) {
      for (Integer shard; (shard = waiting.poll()) != null; ) {
        migrateShard(folder, shard, builder);
      }
      return builder.finish();
    } catch (IOException | RuntimeException | Error e) {
      waiting.clear();
      throw e;
    }
  }

  private void migrateShard(Directory folder, int shard, SegmentBuilder builder)
      throws IOException {
    var reader = new PatientReader(files.folder(), settings.badSectorAge());
    var segments = new ArrayList<LegacySegment>();
    try {
      try {
        for (Manifest.Entry entry : old.entriesOf(ShardSet.of(shard))) {
          segments.add(reader.read(entry.file(), () -> new LegacySegment(folder, entry)));
        }
      } catch (CorruptSectionException e) {
        LOG.error(
            "Shard {} is damaged, and this node does not serve it until it has been repaired",
            shard,
            e);
        damaged.add(shard);
        return;
      }
      for (LegacySegment segment : segments) {
        segment.forEachCurrent(change -> preparer.add(change, builder::add));
      }
    } finally {
      IOUtils.close(segments);
    }
  }

  private static void removeExpendable(IndexFolder folder) throws IOException {
    List<String> found = folder.list().stream().filter(EXPENDABLE.asMatchPredicate()).toList();
    if (!found.isEmpty()) {
      // The last process may have died between renaming a manifest and making that durable.
      folder.syncNames();
    }
    for (String name : found) {
      IOUtils.rm(folder.path().resolve(name));
    }
  }
}
