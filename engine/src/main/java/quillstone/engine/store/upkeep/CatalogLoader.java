package quillstone.engine.store.upkeep;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.io.CorruptSectionException;
import quillstone.engine.segment.Deletions;
import quillstone.engine.store.disk.Manifest;
import quillstone.engine.store.disk.SegmentFile;
import quillstone.engine.store.disk.SegmentFiles;
import quillstone.engine.store.state.Catalog;
import quillstone.engine.store.state.MaskedSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Archive;

/**
 * Opens the segments of the last commit. The shards of a damaged one are left out, to be copied
 * again from their peers. A read that fails is made again while the rest of the disk works. Any
 * other failure, such as too few file handles, stops the node and removes nothing.
 */
public record CatalogLoader(Archive archive, SegmentFiles files, Duration badSectorAge) {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogLoader.class);

  /** So much is verified at a start, in about a second. The rest is verified on first use. */
  private static final long VERIFIED_BYTES = 512 << 20;

  public Catalog load() throws IOException {
    Manifest manifest = readManifest();
    var intact = new ArrayList<MaskedSource>();
    ShardSet lost = ShardSet.EMPTY;
    long allowance = VERIFIED_BYTES;
    for (Manifest.Entry entry : manifest.segments().reversed()) {
      try {
        long verifiedBytes = allowance;
        SegmentFile file = patiently(entry.file(), () -> open(entry, verifiedBytes));
        allowance -= file.bytes() <= allowance ? file.bytes() : 0;
        Deletions dead = Deletions.of(BitSet.valueOf(entry.dead()));
        intact.add(new MaskedSource(file, dead, entry.shards(), entry.deadSinceMillis()));
      } catch (CorruptSectionException e) {
        LOG.error(
            "{} is damaged, and this node no longer holds shards {}",
            entry.file(),
            entry.shards(),
            e);
        lost = lost.union(entry.shards());
      }
    }
    Catalog opened = Catalog.EMPTY.with(manifest.held(), intact);
    Catalog catalog = opened.without(lost, System.currentTimeMillis());
    files.keepOnly(Set.copyOf(catalog.files().stream().map(SegmentFile::name).toList()));
    files.all().stream()
        .filter(file -> catalog.maskOf(file) == null && !file.isRetired())
        .forEach(SegmentFile::release);
    return catalog;
  }

  private SegmentFile open(Manifest.Entry entry, long allowanceBytes) throws IOException {
    SegmentFile file = files.open(entry.file());
    try {
      if (file.identity() != entry.identity()) {
        throw new CorruptSectionException("another file has taken its place");
      }
      if (file.bytes() <= allowanceBytes) {
        file.verify();
      }
      return file;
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
    var empty = new Manifest(archive, ShardSet.EMPTY, List.of());
    Manifest.Frame frame;
    try {
      frame = patiently(Manifest.NAME, () -> Manifest.Frame.read(files.folder()));
    } catch (CorruptSectionException e) {
      LOG.error("The manifest is damaged, and this node no longer holds any shard", e);
      return empty;
    }
    Manifest manifest = frame == null ? empty : Manifest.of(frame);
    Manifest.requireSame(manifest.archive(), archive, files.folder());
    return manifest;
  }
}
