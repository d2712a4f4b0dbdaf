package quillstone.store.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quillstone.index.format.WrittenSegment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.store.ShardExport.Contents;
import quillstone.store.disk.SegmentFile;
import quillstone.store.state.Catalog;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.NotHeldException;
import quillstone.store.upkeep.CutLimit;
import quillstone.store.upkeep.MergeRoom;

/**
 * Which shards an export takes, and how each of their sources goes.
 *
 * @param cuts the sources of each new segment, in which all other shards are masked
 * @param loose the other sources
 */
record ExportPlan(Contents contents, List<List<MaskedSource>> cuts, Catalog loose) {
  /**
   * A cut walks all of a segment's terms. For less than this part of it, analysis is cheaper. See
   * journal/cutting-segments-for-copies.md.
   */
  private static final int THINNEST_CUT = 128;

  /**
   * An export keeps old files on the disk while it lasts, so it takes only this part of a store.
   */
  private static final int PARTS_OF_A_STORE = 16;

  private static final long ALWAYS_BRIEF_BYTES = 2L << 30;

  /**
   * Takes the first of the wanted shards, and as many more as are worth it. It reads no file.
   *
   * @param unindexed the shards with documents that lack their terms, which the receiver must note
   */
  static ExportPlan of(Catalog catalog, ShardSet wanted, ShardSet unindexed, CutLimit limit) {
    long storeBytes = catalog.files().stream().mapToLong(SegmentFile::bytes).sum();
    long enoughBytes = Math.max(ALWAYS_BRIEF_BYTES, storeBytes / PARTS_OF_A_STORE);
    ShardSet shards = ShardSet.EMPTY;
    long bytes = 0;
    for (int shard = wanted.next(0);
        shard >= 0 && bytes < enoughBytes;
        shard = wanted.next(shard + 1)) {
      if (!catalog.whole().contains(shard)) {
        throw new NotHeldException(shard);
      }
      shards = shards.union(ShardSet.of(shard));
      bytes += bytesOf(catalog, shard);
    }
    Catalog theirs = catalog.without(catalog.held().minus(shards), 0);
    Predicate<MaskedSource> isCut =
        masked ->
            masked.isFile()
                && masked.hasIndex()
                && masked.keptShare() * THINNEST_CUT >= 1
                && !masked.shards().intersects(unindexed)
                && limit.canErase(masked);
    List<List<MaskedSource>> cuts = grouped(theirs.keeping(isCut).sources(), limit);
    long largest = cuts.stream().mapToLong(MergeRoom::keptBytes).max().orElse(0);
    return new ExportPlan(
        new Contents(shards, bytes, MergeRoom.erasureBytes(largest)),
        cuts,
        theirs.keeping(isCut.negate()));
  }

  private static List<List<MaskedSource>> grouped(List<MaskedSource> sources, CutLimit limit) {
    var cuts = new ArrayList<List<MaskedSource>>();
    for (int from = 0; from < sources.size(); from += cuts.getLast().size()) {
      cuts.add(List.copyOf(limit.firstOf(sources.subList(from, sources.size()))));
    }
    return cuts;
  }

  private static long bytesOf(Catalog catalog, int shard) {
    double bytes = 0;
    for (MaskedSource masked : catalog.maskedFiles()) {
      if (masked.shards().contains(shard)) {
        WrittenSegment index = masked.file().index();
        double share =
            index == null
                ? 1.0 / masked.file().shards().size()
                : (double) (index.start(shard + 1) - index.start(shard)) / index.size();
        bytes += share * masked.keptShare() * masked.file().bytes();
      }
    }
    return (long) bytes;
  }
}
