package quillstone.store.upkeep;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.segment.Deletions;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.legacy.UnindexedFile;
import quillstone.store.state.Catalog;
import quillstone.store.state.FieldTotals;
import quillstone.store.state.MaskedSource;

/**
 * Opens the segments of the last commit, side by side. A damaged one is set aside, which leaves its
 * shards incomplete. A read that fails is made again while the rest of the disk works. Any other
 * failure, such as too few file handles, stops the node and removes nothing.
 */
public record CatalogLoader(
    CollectionSpec collection, SegmentFiles files, Duration badSectorAge, int threads) {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogLoader.class);

  /** So much is verified at a start, in about a second. The rest is verified on first use. */
  private static final long VERIFIED_BYTES = 512 << 20;

  /**
   * What the index has, and the segments that are set aside.
   *
   * @param unaccounted the shards that may lack more than those segments have
   */
  public record Loaded(
      Catalog catalog,
      FieldTotals totals,
      List<Manifest.Entry> damaged,
      ShardSet unaccounted,
      List<Head> unindexed) {}

  public Loaded load() throws IOException {
    Manifest manifest = readManifest();
    Manifest.Damage known = requireNonNullElse(manifest.damage(), Manifest.Damage.NONE);
    var intact = new ArrayList<MaskedSource>();
    var damaged = new ArrayList<>(known.files());
    FieldTotals totals = FieldTotals.of(collection, List.of());
    for (var opening : openAll(manifest.segments().reversed(), totals).entrySet()) {
      Manifest.Entry entry = opening.getKey();
      try {
        intact.add(resultOf(opening.getValue()));
      } catch (CorruptSectionException e) {
        DamagedFiles.report(entry, e);
        damaged.add(entry);
      }
    }
    files.keepOnly(
        Stream.concat(manifest.segments().stream(), damaged.stream())
            .map(Manifest.Entry::file)
            .collect(Collectors.toSet()));
    files.unlinkStrays();
    // A file that was salvaged before is tried again: what could not be read then may be by now.
    ShardSet incomplete =
        known.incomplete().union(ShardSet.unionOf(damaged, Manifest.Entry::shards));
    var unindexed = new ArrayList<>(manifest.unindexed());
    if (files.folder().list().contains(UnindexedFile.NAME)) {
      unindexed.addAll(readUnindexedFile());
    }
    return new Loaded(
        Catalog.EMPTY.with(manifest.held(), intact).withIncomplete(incomplete),
        totals,
        damaged,
        known.mayLackMore(),
        unindexed);
  }

  private List<Head> readUnindexedFile() throws IOException {
    try {
      return patiently(UnindexedFile.NAME, () -> UnindexedFile.read(files.folder()));
    } catch (CorruptSectionException e) {
      LOG.error("Searches on this node may miss documents until it is rebuilt", e);
      return List.of();
    }
  }

  /** Returns once each is open and counted in the totals, or has failed. */
  private Map<Manifest.Entry, Future<MaskedSource>> openAll(
      List<Manifest.Entry> smallestFirst, FieldTotals totals) {
    var openings = new LinkedHashMap<Manifest.Entry, Future<MaskedSource>>();
    var allowance = new AtomicLong(VERIFIED_BYTES);
    try (var loaders = new Workers("index-load", threads)) {
      for (Manifest.Entry entry : smallestFirst) {
        var granted = new AtomicBoolean();
        // A file that has failed its verification must not be spared it in the next try.
        LongPredicate mayVerify =
            bytes -> {
              granted.set(
                  granted.get()
                      || allowance.getAndUpdate(left -> left < bytes ? left : left - bytes)
                          >= bytes);
              return granted.get();
            };
        openings.put(
            entry,
            loaders.call(
                () -> {
                  MaskedSource opened = patiently(entry.file(), () -> open(entry, mayVerify));
                  // This reads only what opening has pinned, so it meets no damage.
                  totals.count(opened, files.mapping());
                  return opened;
                }));
      }
    }
    return openings;
  }

  private static MaskedSource resultOf(Future<MaskedSource> done) throws IOException {
    if (done.state() == Future.State.FAILED) {
      throw IOUtils.rethrowAlways(done.exceptionNow());
    }
    return done.resultNow();
  }

  private MaskedSource open(Manifest.Entry entry, LongPredicate mayVerify) throws IOException {
    SegmentFile file = files.open(entry.file());
    try {
      if (file.identity() != entry.identity()) {
        throw new CorruptSectionException("another file has taken its place");
      }
      Deletions dead = Deletions.of(BitSet.valueOf(entry.dead()));
      var masked = new MaskedSource(file, dead, entry.shards(), entry.deadSinceMillis());
      if (mayVerify.test(file.bytes())) {
        file.verify();
      }
      return masked;
    } catch (IOException | RuntimeException | Error e) {
      files.close(file);
      throw e;
    }
  }

  private <T extends @Nullable Object> T patiently(String name, IOSupplier<T> read)
      throws IOException {
    return new PatientReader(files.folder(), badSectorAge).read(name, read);
  }

  private Manifest readManifest() throws IOException {
    Manifest.Frame frame;
    try {
      frame = patiently(Manifest.NAME, () -> Manifest.Frame.read(files.folder()));
    } catch (CorruptSectionException e) {
      return withoutManifest("damaged: " + e.getMessage());
    }
    if (frame == null) {
      // A new folder looks like one that has lost everything, whose node may still have a log.
      return files.list().isEmpty() ? incomplete(List.of()) : withoutManifest("missing");
    }
    Manifest manifest = Manifest.of(frame);
    Manifest.requireSame(
        manifest.collection(), collection.with(collection.mapping().asOf(0)), files.folder());
    // The state that a node joins with may be older than its folder, or have lost added fields.
    if (!collection.mapping().continues(manifest.collection().mapping())) {
      files.extend(manifest.collection().mapping());
    }
    return manifest;
  }

  /** Any segment may then have any shard's versions, and any shard may lack some. */
  private Manifest withoutManifest(String why) throws IOException {
    LOG.error(
        "This node serves no shard until it has been repaired, since its manifest is {}", why);
    var found = new ArrayList<Manifest.Entry>();
    for (String name : files.list()) {
      ShardSet shards = SegmentFiles.shardsByName(name, collection.shards());
      found.add(new Manifest.Entry(name, Manifest.Entry.UNKNOWN, shards, new byte[0], 0));
    }
    return incomplete(found);
  }

  private Manifest incomplete(List<Manifest.Entry> found) {
    return new Manifest(
        collection,
        ShardSet.EMPTY,
        List.of(),
        new Manifest.Damage(collection.shards(), found, collection.shards()),
        List.of());
  }
}
