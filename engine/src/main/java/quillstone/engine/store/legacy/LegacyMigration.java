package quillstone.engine.store.legacy;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.store.StoreSettings;
import quillstone.engine.store.disk.IndexFolder;
import quillstone.engine.store.disk.Manifest;
import quillstone.engine.store.disk.SegmentFiles;
import quillstone.engine.store.state.MaskedSource;
import quillstone.engine.store.state.Preparer;
import quillstone.engine.store.state.SegmentBuilder;
import quillstone.engine.store.upkeep.PatientReader;
import quillstone.engine.store.upkeep.Workers;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;

/**
 * Rewrites a folder of format 1, by analyzing each current version again.
 *
 * <p>The new segments get names of their own, and the new manifest replaces the old one in a single
 * rename. A crash before that leaves the old folder whole, and the next start begins again. A crash
 * after it leaves old files, which the next start removes.
 */
public final class LegacyMigration {
  private static final Logger LOG = LoggerFactory.getLogger(LegacyMigration.class);

  /** Saved rows only spared the old index some analysis at a start. */
  private static final Pattern EXPENDABLE =
      Pattern.compile(".*\\.(rows.*|scratch)|manifest\\.pending");

  private static final Pattern SEGMENT = Pattern.compile("shard-[0-9]+-[0-9]+\\.segment");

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
      Archive archive, SegmentFiles files, Preparer preparer, StoreSettings settings)
      throws IOException {
    IndexFolder folder = files.folder();
    Manifest.Frame frame;
    try {
      frame =
          new PatientReader(folder, settings.badSectorAge())
              .read(Manifest.NAME, () -> Manifest.Frame.read(folder));
    } catch (CorruptSectionException _) {
      // Whoever opens the folder next reports it. No segment is of use without it.
      frame = null;
    }
    if (frame != null && frame.version() > Manifest.VERSION) {
      return;
    }
    if (frame != null && frame.version() == LegacyManifest.VERSION) {
      LegacyManifest old = LegacyManifest.of(frame);
      Manifest.requireSame(old.archive(), archive, folder);
      remove(folder, EXPENDABLE);
      files.keepOnly(Set.of());
      new LegacyMigration(old, files, preparer, settings).migrate();
    }
    remove(folder, EXPENDABLE);
    remove(folder, SEGMENT);
  }

  private void migrate() throws IOException {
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
      ShardSet held = ShardSet.of(old.shards().keySet(), shard -> shard);
      new Manifest(old.archive(), held.filter(shard -> !damaged.contains(shard)), entries)
          .write(files.folder());
    } catch (CompletionException e) {
      files.keepOnly(Set.of());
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
    List<LegacyManifest.Entry> entries = requireNonNull(old.shards().get(shard));
    var segments = new ArrayList<LegacySegment>();
    try {
      try {
        for (LegacyManifest.Entry entry : entries) {
          segments.add(new LegacySegment(folder, entry));
        }
      } catch (CorruptSectionException | NoSuchFileException e) {
        LOG.error("Shard {} is damaged, and this node no longer holds it", shard, e);
        damaged.add(shard);
        return;
      }
      for (int i = 0; i < segments.size(); i++) {
        LegacySegment segment = segments.get(i);
        BitSet dead = entries.get(i).supersededRows();
        for (int row = dead.nextClearBit(0);
            row < segment.rows();
            row = dead.nextClearBit(row + 1)) {
          preparer.add(List.of(segment.change(shard, row)), builder::add);
        }
      }
    } finally {
      IOUtils.close(segments);
    }
  }

  private static void remove(IndexFolder folder, Pattern names) throws IOException {
    List<String> found = folder.list().stream().filter(names.asMatchPredicate()).toList();
    if (!found.isEmpty()) {
      // The last process may have died between renaming a manifest and making that durable.
      folder.syncNames();
    }
    for (String name : found) {
      IOUtils.rm(folder.path().resolve(name));
    }
  }
}
