package quillstone.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import quillstone.index.format.DocOrder;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.store.IndexFollower;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFileWriter;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;

/**
 * New files with all that counted of some sources when the writing began. A flush, a merge and an
 * erasure are each one of these.
 */
public final class Rewrite {
  private static final VersionKey FIRST_KEY = new VersionKey(0, new byte[0]);

  private final long startMillis = System.currentTimeMillis();
  private final List<MaskedSource> sources;
  private final List<MaskedSource> indexed;

  /** Those of the files of documents, which come first. */
  private final List<DocOrder> orders = new ArrayList<>();

  private final List<SegmentFile> files = new ArrayList<>();

  private final Predicate<VersionKey> isTakenDown;

  private Rewrite(List<MaskedSource> sources, Predicate<VersionKey> isTakenDown) {
    this.isTakenDown = isTakenDown;
    this.sources = sources;
    indexed = sources.stream().filter(MaskedSource::hasIndex).toList();
  }

  /**
   * Masks all that is not for one file of documents. The parts of a rewrite must cover them all.
   */
  public interface Part extends UnaryOperator<MaskedSource> {
    List<Part> WHOLE = List.of(source -> source);
    List<Part> HALVES = List.of(source -> source.part(0, 2), source -> source.part(1, 2));

    static Part of(ShardSet shards) {
      return source -> source.without(source.shards().minus(shards), 0);
    }
  }

  /** Writes a file of documents and one of tombstones, or as many of those as have content. */
  public static Rewrite write(List<MaskedSource> sources, SegmentFiles folder) throws IOException {
    return write(sources, Part.WHOLE, folder, _ -> false, _ -> {});
  }

  /**
   * Likewise, but with a file of documents for each part, and it tells of the bytes of those.
   *
   * @param isTakenDown the ids whose deletes are to lose their routings
   */
  public static Rewrite write(
      List<MaskedSource> sources,
      List<Part> parts,
      SegmentFiles folder,
      Predicate<VersionKey> isTakenDown,
      LongConsumer onWritten)
      throws IOException {
    var rewrite = new Rewrite(sources, isTakenDown);
    try {
      for (Part part : parts) {
        rewrite.writeDocuments(part, folder, onWritten);
      }
      if (rewrite.tombstones(Listing.ALL).next() != null) {
        rewrite.files.add(folder.write(SegmentFileWriter.tombstones(rewrite::tombstones)));
      }
    } catch (IOException | RuntimeException | Error e) {
      rewrite.files.forEach(SegmentFile::release);
      throw e;
    }
    return rewrite;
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
      BitSet dead = file.index() == null ? new BitSet() : diedSince(catalog, orderOf(file));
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
        follower.rewritten(origins, orderOf(file), result);
      }
    }
  }

  boolean findsAllSourcesIn(Catalog catalog) {
    return sources.stream().allMatch(then -> catalog.maskOf(then.source()) != null);
  }

  private DocOrder orderOf(SegmentFile file) {
    return orders.get(files.indexOf(file));
  }

  private BitSet diedSince(Catalog catalog, DocOrder order) {
    var dead = new BitSet();
    for (int source = 0; source < indexed.size(); source++) {
      MaskedSource now = catalog.maskOf(indexed.get(source).source());
      BitSet died = now == null ? new BitSet() : now.deletions().toBitSet();
      died.andNot(indexed.get(source).deletions().toBitSet());
      for (int doc = died.nextSetBit(0); doc >= 0; doc = died.nextSetBit(doc + 1)) {
        if (order.newDoc(source, doc) != DocOrder.DROPPED) {
          dead.set(order.newDoc(source, doc));
        }
      }
    }
    return dead;
  }

  private void writeDocuments(Part part, SegmentFiles folder, LongConsumer onWritten)
      throws IOException {
    List<MaskedSource> shares = indexed.stream().map(part).toList();
    try (var documents = new LiveDocuments(shares, folder)) {
      if (documents.order().size() > 0) {
        orders.add(documents.order());
        files.add(folder.write(documents.content().reportingTo(onWritten)));
      }
    }
  }

  private VersionCursor tombstones(Listing listing) {
    // An open takedown is kept only if no source has closed it.
    Listing read = listing == Listing.OPEN_TAKEDOWNS ? Listing.TAKEDOWNS : listing;
    VersionCursor kept =
        VersionCursor.greatest(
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
    return () -> {
      StoredVersion next = kept.next();
      return next == null || next.version().routing() == null || !isTakenDown.test(next.key())
          ? next
          : new StoredVersion(
              next.key(), next.version().withoutRouting(), next.doc(), next.content());
    };
  }
}
