package quillstone.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import quillstone.index.format.DocOrder;
import quillstone.index.io.OwnedSections;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.store.IndexFollower;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFileWriter;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.disk.VersionSource;

/**
 * New files with all that counted of some sources when the writing began. A flush, a merge and an
 * erasure are each one of these.
 */
public final class Rewrite {
  private static final VersionKey FIRST_KEY = new VersionKey(0, new byte[0]);

  private final long startMillis = System.currentTimeMillis();
  private final List<MaskedSource> sources;
  private final List<MaskedSource> indexed;
  private final DocOrder order;
  private final List<SegmentFile> files = new ArrayList<>();

  private Rewrite(Mapping mapping, List<MaskedSource> sources, OwnedSections copies) {
    this.sources = sources;
    indexed = sources.stream().filter(MaskedSource::hasIndex).toList();
    order =
        new DocOrder(indexed.stream().map(each -> viewOf(each, copies)).toList(), _ -> true)
            .sortedFor(mapping);
  }

  /** Writes a file of documents and one of tombstones, or as many of those as have content. */
  public static Rewrite write(List<MaskedSource> sources, SegmentFiles folder) throws IOException {
    try (var copies = new OwnedSections(folder.pool())) {
      var rewrite = new Rewrite(folder.mapping(), sources, copies);
      try {
        rewrite.writeFiles(folder);
      } catch (IOException | RuntimeException | Error e) {
        rewrite.files.forEach(SegmentFile::release);
        throw e;
      }
      return rewrite;
    }
  }

  /** Whoever has the rewrite owns their first references. */
  public List<SegmentFile> files() {
    return files;
  }

  /**
   * Puts the files in the place of the sources, in a catalog that is no older than the sources'
   * masks. What has died in them since is dead in the files.
   */
  public Catalog applyTo(Catalog catalog) {
    ShardSet dropped = ShardSet.EMPTY;
    for (MaskedSource then : sources) {
      MaskedSource now = catalog.maskOf(then.source());
      dropped = dropped.union(now == null ? then.shards() : then.shards().minus(now.shards()));
    }
    var results = new ArrayList<MaskedSource>();
    for (SegmentFile file : files) {
      BitSet dead = file.index() == null ? new BitSet() : diedSince(catalog);
      long since = dead.isEmpty() ? 0 : startMillis;
      var result = new MaskedSource(file, Deletions.of(dead), file.shards(), since);
      if (!dropped.containsAll(file.shards())) {
        results.add(result.without(dropped, startMillis));
      }
    }
    return catalog
        .keeping(masked -> sources.stream().noneMatch(old -> old.source().equals(masked.source())))
        .with(ShardSet.EMPTY, results);
  }

  /** Tells a follower where the documents have gone. */
  public void describeTo(IndexFollower follower) {
    List<Segment> origins = indexed.stream().map(masked -> masked.view().segment()).toList();
    for (SegmentFile file : files) {
      Segment result = file.index();
      if (result != null) {
        follower.rewritten(origins, order, result);
      }
    }
  }

  boolean findsAllSourcesIn(Catalog catalog) {
    return sources.stream().allMatch(then -> catalog.maskOf(then.source()) != null);
  }

  private static SegmentView viewOf(MaskedSource source, OwnedSections copies) {
    return source.isFile()
        ? new SegmentView(source.file().copyOfIndex(copies), source.deletions())
        : source.view();
  }

  private BitSet diedSince(Catalog catalog) {
    var dead = new BitSet();
    for (int source = 0; source < indexed.size(); source++) {
      MaskedSource now = catalog.maskOf(indexed.get(source).source());
      BitSet died = now == null ? new BitSet() : now.deletions().toBitSet();
      died.andNot(indexed.get(source).deletions().toBitSet());
      for (int doc = died.nextSetBit(0); doc >= 0; doc = died.nextSetBit(doc + 1)) {
        dead.set(order.newDoc(source, doc));
      }
    }
    return dead;
  }

  private void writeFiles(SegmentFiles folder) throws IOException {
    if (order.size() > 0) {
      List<VersionSource> origins = indexed.stream().map(MaskedSource::source).toList();
      files.add(folder.write(SegmentFileWriter.documents(folder.mapping(), order, origins)));
    }
    if (tombstones(Listing.ALL).next() != null) {
      files.add(folder.write(SegmentFileWriter.tombstones(this::tombstones)));
    }
  }

  private VersionCursor tombstones(Listing listing) {
    // An open takedown is kept only if no source has closed it.
    Listing read = listing == Listing.OPEN_TAKEDOWNS ? Listing.TAKEDOWNS : listing;
    return VersionCursor.greatest(
            sources.stream()
                .filter(masked -> !masked.isFile() || !masked.hasIndex())
                .map(
                    masked ->
                        masked
                            .source()
                            .cursor(read, FIRST_KEY)
                            .filter(version -> !version.isDocument() && masked.shows(version)))
                .toList())
        .filter(version -> listing.includes(version.version()));
  }
}
