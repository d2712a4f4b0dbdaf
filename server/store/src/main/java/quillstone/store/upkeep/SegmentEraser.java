package quillstone.store.upkeep;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.format.WrittenSegment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.RedactedFailure;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.Catalog;
import quillstone.store.state.IndexSnapshot;
import quillstone.store.state.IndexState;
import quillstone.store.state.MaskedSource;

/**
 * Takes the versions of taken-down ids, and all of dropped shards, off the disk. It starts from the
 * dead documents, and from the deletes that have routings, so it never lists a shard's takedowns.
 * One pass runs at a time, and takes more threads than one only if it would otherwise be late.
 */
public final class SegmentEraser implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentEraser.class);

  /** Less than one thread rewrites. */
  private static final double BYTES_PER_NANO = 0.08;

  private final IndexState state;
  private final SegmentFiles files;
  private final Merger merger;
  private final Committer committer;
  private final Workers thread = new Workers("index-erase", 1);

  private final Workers rewriters;

  /** For each file of tombstones that a pass has read, the shards in which any has a routing. */
  private final Map<SegmentFile, ShardSet> routedShards = new ConcurrentHashMap<>();

  SegmentEraser(
      IndexState state, SegmentFiles files, Merger merger, Committer committer, int mostThreads) {
    rewriters = new Workers("index-merge-erase", mostThreads);
    this.state = state;
    this.files = files;
    this.merger = merger;
    this.committer = committer;
  }

  /** See {@link quillstone.model.store.ShardStore#erase}. */
  public CompletableFuture<ShardSet> erase(ShardSet shards, long spareNanos) {
    return thread
        .call(() -> rewriteAll(shards, spareNanos).union(heldUpByDamage(shards)))
        .thenCompose(
            left ->
                awaitRemovals(shards).thenCompose(_ -> checkFolder(shards)).thenApply(left::union));
  }

  /** The room that puts must leave for it, once the buffers and the merges have been written. */
  public long neededBytes() {
    long largest =
        state.peek().maskedFiles().stream()
            .filter(
                masked ->
                    masked.hasIndex()
                        || masked.deadSinceMillis() != 0
                        || !routedShards.getOrDefault(masked.file(), ShardSet.EMPTY).isEmpty())
            .mapToLong(MergeRoom::keptBytes)
            .max()
            .orElse(0);
    // A segment can be many times as large as its sources, but is smaller than its buffer.
    long segmentBytes = Math.max(largest, merger.writingBytes());
    // A pass waits for the room that merges have borrowed.
    long returning = Math.min(segmentBytes, merger.borrowedBytes());
    return state.bufferedBytes() + MergeRoom.erasureBytes(segmentBytes) - returning;
  }

  @Override
  public void close() {
    thread.close();
    rewriters.close();
  }

  /** Gives the shards that could not be rewritten. */
  private ShardSet rewriteAll(ShardSet shards, long spareNanos)
      throws IOException, InterruptedException {
    var early = new ErasureHaste(System.nanoTime(), spareNanos, 0);
    merger.hurryWith(early::urgency);
    try {
      Map<SegmentFile, ShardSet> tainted = findTaintedAfterMerges(shards);
      return rewriteAll(
          tainted, new ErasureHaste(early.startNanos(), spareNanos, nanosFor(tainted.keySet())));
    } finally {
      merger.hurryWith(() -> 0);
    }
  }

  /**
   * A flush or a merge that began earlier may be copying a version that has since been taken down.
   * But one of tombstones can take minutes, and seldom has anything to erase.
   */
  private Map<SegmentFile, ShardSet> findTaintedAfterMerges(ShardSet shards)
      throws InterruptedException {
    committer.checkpoint().join();
    Set<SegmentFile> earlier = merger.merging();
    merger.awaitMerges(file -> earlier.contains(file) && file.index() != null);
    Map<SegmentFile, ShardSet> tainted = findTainted(shards);
    // Such a file is being merged, or was a moment ago, or has been dropped from under its merge.
    List<SegmentFile> suspect =
        earlier.stream()
            .filter(file -> file.index() == null)
            .filter(file -> tainted.containsKey(file) || state.peek().maskOf(file) == null)
            .toList();
    merger.awaitMerges(suspect::contains);
    return suspect.stream().anyMatch(tainted::containsKey) ? findTainted(shards) : tainted;
  }

  private ShardSet rewriteAll(Map<SegmentFile, ShardSet> tainted, ErasureHaste haste)
      throws IOException, InterruptedException {
    rewriteSideBySide(List.copyOf(tainted.keySet()), haste);
    ShardSet left = ShardSet.EMPTY;
    while (true) {
      tainted.keySet().retainAll(state.peek().files());
      if (tainted.isEmpty()) {
        return left;
      }
      merger.awaitExports(() -> haste.canWait() && !thread.isClosed());
      List<SegmentFile> wanted = List.copyOf(tainted.keySet());
      try {
        rewrite(wanted, haste);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof IOException noRoom)) {
          throw e;
        }
        ShardSet failed = requireNonNull(tainted.remove(wanted.getFirst()));
        LOG.warn("Could not erase shards {}: {}", failed, RedactedFailure.describe(noRoom));
        left = left.union(failed);
      }
      letOldFilesGo();
    }
  }

  /**
   * Takes the largest segments on several threads. Whatever fails is left to the one that follows.
   */
  private void rewriteSideBySide(List<SegmentFile> tainted, ErasureHaste haste) throws IOException {
    long largestBytes = tainted.stream().mapToLong(SegmentFile::bytes).max().orElse(1);
    var large =
        new ConcurrentLinkedQueue<>(
            tainted.stream().filter(file -> file.bytes() > largestBytes / 4).toList());
    long needed =
        Math.min(large.size(), Math.ceilDiv(nanosFor(large), Math.max(1, haste.spareNanos())));
    long fitting = roomBytes() / MergeRoom.erasureBytes(largestBytes) / 2;
    long threads = Math.min(Math.min(needed, fitting), rewriters.threads());
    var running = new ArrayList<CompletableFuture<Void>>();
    while (threads > 1 && running.size() < threads) {
      running.add(
          rewriters.run(
              () -> {
                for (SegmentFile file; (file = large.poll()) != null; ) {
                  merger.rewriteBesideOthers(file, haste);
                  letOldFilesGo();
                }
              }));
    }
    running.forEach(each -> each.exceptionally(_ -> null).join());
  }

  /**
   * Otherwise the disk would need room for a second copy of every segment. An export may keep them
   * all for minutes, so the pass waits for it before they have taken half of the room for puts.
   */
  private void letOldFilesGo() throws IOException {
    committer.checkpoint().join();
    if (files.retiredBytes() > roomBytes()) {
      awaitRemovals(ShardSet.range(0, ShardSet.MAX_SHARDS)).join();
    }
  }

  private static long nanosFor(Collection<SegmentFile> rewritten) {
    return (long) (rewritten.stream().mapToLong(SegmentFile::bytes).sum() / BYTES_PER_NANO);
  }

  private long roomBytes() throws IOException {
    Disk.Space space = files.folder().space();
    return space.freeBytes() - space.reserveBytes();
  }

  /** The sources of earlier rewrites and merges take room until the last of them is freed. */
  private void rewrite(List<SegmentFile> wanted, ErasureHaste haste) throws InterruptedException {
    try {
      merger.rewrite(wanted, haste).join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof IOException)) {
        throw e;
      }
      merger.awaitMerges();
      awaitRemovals(ShardSet.range(0, ShardSet.MAX_SHARDS)).join();
      merger.rewrite(wanted, haste).join();
    }
  }

  /** For each segment that has text to erase, smallest first, the shards that it may be of. */
  private Map<SegmentFile, ShardSet> findTainted(ShardSet shards) {
    var tainted = new LinkedHashMap<SegmentFile, ShardSet>();
    try (IndexSnapshot snapshot = state.pin()) {
      routedShards.keySet().retainAll(snapshot.catalog().files());
      for (MaskedSource masked : snapshot.catalog().maskedFiles().reversed()) {
        ShardSet present = masked.file().shards().intersect(shards);
        ShardSet found =
            present.filter(
                shard ->
                    !masked.shards().contains(shard)
                        || hasTakenDown(snapshot.catalog(), masked, shard)
                        || hasRoutingOfTakenDown(snapshot.catalog(), masked, shard));
        if (!found.isEmpty()) {
          tainted.put(masked.file(), found);
        }
      }
    }
    return tainted;
  }

  private static boolean hasTakenDown(Catalog catalog, MaskedSource masked, int shard) {
    WrittenSegment index = masked.file().index();
    return index != null
        && masked.deletions().count() > 0
        && IntStream.range(index.start(shard), index.start(shard + 1))
            .filter(masked.deletions()::contains)
            .anyMatch(doc -> catalog.versionOf(masked.file().document(doc).key()).takenDown());
  }

  private boolean hasRoutingOfTakenDown(Catalog catalog, MaskedSource masked, int shard) {
    SegmentFile file = masked.file();
    return !masked.hasIndex()
        && routedShards
            .computeIfAbsent(
                file, _ -> file.shards().filter(each -> routedIn(file, each).next() != null))
            .contains(shard)
        && routedIn(file, shard)
                .filter(delete -> catalog.versionOf(delete.key()).takenDown())
                .next()
            != null;
  }

  private static VersionCursor routedIn(SegmentFile tombstones, int shard) {
    return tombstones
        .cursor(Listing.ALL, new VersionKey(shard, new byte[0]))
        .within(shard)
        .filter(delete -> delete.version().routing() != null);
  }

  /** Old files stay while the manifest names them, and while a search or an export reads them. */
  private CompletableFuture<Void> awaitRemovals(ShardSet shards) {
    CompletableFuture<?>[] removals =
        files.all().stream()
            .filter(file -> file.isRetired() && file.shards().intersects(shards))
            .map(SegmentFile::removed)
            .toArray(CompletableFuture<?>[]::new);
    return committer.checkpoint().thenCompose(_ -> CompletableFuture.allOf(removals));
  }

  /** A removal may have failed, and a half-written file may have anything. */
  private CompletableFuture<ShardSet> checkFolder(ShardSet shards) {
    return thread.call(
        () -> {
          ShardSet left = heldUpByDamage(shards);
          if (!left.isEmpty()) {
            LOG.warn(
                "Erasure waits for damaged segments, which stay until their shards are repaired");
          }
          files.removeStrays();
          files.folder().syncNames();
          return left;
        });
  }

  /** There is no telling what a damaged file has. */
  private ShardSet heldUpByDamage(ShardSet shards) {
    return committer.keepsDamagedFiles() ? shards : ShardSet.EMPTY;
  }
}
