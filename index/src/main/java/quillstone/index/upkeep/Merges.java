package quillstone.index.upkeep;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.Ledger;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Snapshot;
import quillstone.model.runtime.Disk.Space;

/** Finds segments that are worth merging, and merges them. Thread-safe. */
public final class Merges implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** With fewer changes a second than this, the node can afford to tidy its shards. */
  private static final int QUIET_CHANGES_PER_SECOND = 200;

  /** At this many, a fold merges first. For 500 shards it makes 12,000 of 65,530 memory maps. */
  private static final int MAX_SEGMENTS_PER_SHARD = 24;

  /** Picks among a shard's segments that no other merge has. */
  private interface Choice {
    List<MaskedSegment> among(List<MaskedSegment> free, MergeRoom room) throws IOException;
  }

  private final Ledger ledger;
  private final Segments segments;
  private final Scrubber scrubber;
  private final Pace pace;
  private final Workers workers;
  private final Counter rowsWritten;
  private final Set<Segment> claimed = new HashSet<>();
  private long claimedBytes;
  private long sampledNanos = System.nanoTime();
  private long sampledSequence;
  private MergeRule rule = MergeRule.THRIFTY;

  public Merges(
      Ledger ledger,
      Segments segments,
      Scrubber scrubber,
      Pace pace,
      int threads,
      MeterRegistry meters) {
    this.ledger = ledger;
    this.segments = segments;
    this.scrubber = scrubber;
    this.pace = pace;
    rowsWritten = meters.counter("quillstone.index.merged.rows");
    workers = new Workers("index-merge", threads);
    for (int i = 0; i < threads; i++) {
      workers.repeat(PAUSE, () -> mergeEachShard((free, room) -> rule().choose(free, room)));
    }
  }

  /** Merges now what a quiet node would merge in time. */
  public CompletableFuture<Void> tidy() {
    return workers.run(() -> mergeEachShard(MergeRule.TIDY::choose));
  }

  /** Merges on the caller's thread if the shard has too many segments, which slows the writes. */
  void relieve(int shard) throws IOException {
    mergeWhileAny(
        shard,
        (free, room) ->
            free.size() < MAX_SEGMENTS_PER_SHARD
                ? List.of()
                : MergeRule.THRIFTY.choose(free, room.urgent()));
  }

  /** Returns once these segments have left the shard, rewriting them on the caller's thread. */
  void rewrite(int shard, Set<Segment> impure) throws IOException, InterruptedException {
    Predicate<MaskedSegment> wanted = masked -> impure.contains(masked.segment());
    while (segmentsOf(ledger.peek(), shard).anyMatch(wanted)) {
      mergeWhileAny(
          shard, (free, room) -> firstToRewrite(free.stream().filter(wanted).toList(), room));
      awaitMergesOf(shard);
    }
  }

  @Override
  public void close() {
    workers.close();
  }

  private static List<MaskedSegment> firstToRewrite(List<MaskedSegment> impure, MergeRoom room)
      throws IOException {
    List<MaskedSegment> first = room.lendsTo(MergeRule.firstThatFit(impure));
    if (!first.isEmpty() || impure.isEmpty()) {
      return first;
    }
    // The estimate is a generous one, so an erasure is given up only if it cannot fit.
    MaskedSegment alone = impure.getFirst();
    if (alone.keptBytes() > room.lendableBytes()) {
      throw new IOException(
          "rewriting %s takes at least %d bytes more than the disk has free"
              .formatted(alone.segment().name(), alone.keptBytes() - room.lendableBytes()));
    }
    return List.of(alone);
  }

  private static Stream<MaskedSegment> segmentsOf(Snapshot snapshot, int shard) {
    return snapshot.held().contains(shard)
        ? snapshot.shard(shard).segments().stream()
        : Stream.empty();
  }

  /** Waits for the shard's merges that are under way. */
  synchronized void awaitMergesOf(int shard) throws InterruptedException {
    List<Segment> merging = claimed.stream().filter(segment -> segment.shard() == shard).toList();
    while (!Collections.disjoint(claimed, merging)) {
      wait();
    }
  }

  private void mergeEachShard(Choice choice) throws IOException {
    for (int shard : ledger.peek().held()) {
      mergeWhileAny(shard, choice);
    }
  }

  private void mergeWhileAny(int shard, Choice choice) throws IOException {
    for (Merge next; (next = claim(shard, choice, segments.folder().space())) != null; ) {
      Merge merge = next;
      try {
        ledger.finishMerge(pace.run(() -> urgency(shard), () -> merge.write(segments)));
        rowsWritten.increment(merge.sources().stream().mapToInt(MaskedSegment::keptRows).sum());
      } catch (CorruptIndexException e) {
        scrubber.verify(shard);
        if (ledger.peek().held().contains(shard)) {
          throw e;
        }
      } finally {
        release(merge);
      }
    }
  }

  /** Reaches 1 when the shard has so many segments that a fold has to wait for a merge. */
  private double urgency(int shard) {
    return Math.max(0, 2.0 * segmentsOf(ledger.peek(), shard).count() / MAX_SEGMENTS_PER_SHARD - 1);
  }

  private synchronized @Nullable Merge claim(int shard, Choice choice, Space space)
      throws IOException {
    try (Snapshot snapshot = ledger.pin()) {
      List<MaskedSegment> free =
          segmentsOf(snapshot, shard)
              .filter(masked -> !claimed.contains(masked.segment()))
              .toList();
      var merge = new Merge(shard, choice.among(free, MergeRoom.of(space, claimedBytes)));
      merge.files().forEach(Segment::retain);
      claimed.addAll(merge.files());
      claimedBytes += MergeRoom.neededBytes(merge.sources());
      return merge.sources().isEmpty() ? null : merge;
    }
  }

  private synchronized void release(Merge merge) {
    merge.files().forEach(claimed::remove);
    claimedBytes -= MergeRoom.neededBytes(merge.sources());
    merge.files().forEach(Segment::release);
    notifyAll();
  }

  private synchronized MergeRule rule() {
    long now = System.nanoTime();
    if (now - sampledNanos >= PAUSE.toNanos()) {
      long sequence = ledger.peek().sequence();
      double perSecond = (sequence - sampledSequence) * 1e9 / (now - sampledNanos);
      // Writes that wait for a fold make no changes, but the node is far from quiet.
      boolean quiet = perSecond < QUIET_CHANGES_PER_SECOND && ledger.peek().frozen() == null;
      rule = quiet ? MergeRule.TIDY : MergeRule.THRIFTY;
      sampledNanos = now;
      sampledSequence = sequence;
    }
    return rule;
  }
}
