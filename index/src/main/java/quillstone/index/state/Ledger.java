package quillstone.index.state;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Row;
import quillstone.index.disk.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Version;
import quillstone.model.schema.Archive;

/**
 * Makes every change to what a node holds, under one lock that is never held across a write to the
 * disk. Readers take no lock.
 *
 * <p>Invariant: a new version appears, and the one that it replaces is masked, in the same
 * snapshot. So no reader sees both, or neither. A change that fails half way would break that, so
 * it stops the node, and nothing is published after it.
 */
public final class Ledger {
  private static final Row ABSENT = Row.deletion(Version.NONE);

  private final Archive archive;
  private final long maxRecentBytes;
  private final Derived derived;
  private final @Nullable Shard[] shards;

  /** The frozen entries that later changes have superseded. Their fold must mask them. */
  private final List<Entry> overtaken = new ArrayList<>();

  private Runnable onFrozen = () -> {};
  private ShardSet held = ShardSet.EMPTY;
  private FieldTotals totals;
  private Recent recent;
  private @Nullable Recent frozen;
  private long sequence;
  private Epoch epoch = new Epoch();
  private boolean closed;
  private @Nullable AssertionError broken;
  private volatile Snapshot published;

  /** The recent changes take up to {@code maxRecentBytes}, and the frozen ones as much again. */
  public Ledger(Archive archive, long maxRecentBytes, Derived derived) {
    this.derived = derived;
    this.archive = archive;
    this.maxRecentBytes = maxRecentBytes;
    shards = new Shard[archive.shardCount()];
    recent = new Recent(archive.mapping(), maxRecentBytes);
    totals = FieldTotals.none(archive);
    published = snapshot();
  }

  /** Names who starts a fold. It is called under the lock, and must not block. */
  public synchronized void onFrozen(Runnable listener) {
    onFrozen = listener;
  }

  /** The latest snapshot, whose files stay readable until the caller closes it. */
  public Snapshot pin() {
    while (true) {
      Snapshot snapshot = published;
      if (snapshot.tryPin()) {
        return snapshot;
      }
    }
  }

  /** The latest snapshot, for a caller that reads no file. */
  public Snapshot peek() {
    return published;
  }

  /**
   * Keeps each of a few changes that is above the held version. It waits while the recent changes
   * are full and the frozen ones not yet folded, unless they are all deletion records. A shard that
   * is not held fails the call, but not the rest.
   */
  public void apply(List<Prepared> changes) throws IOException, InterruptedException {
    if (changes.stream().allMatch(change -> change.document() == null)) {
      applyDeletions(changes);
      return;
    }
    derived.awaitRoom();
    Recent target;
    int[] documents;
    do {
      target = awaitRoom(full -> true);
      documents = target.index(changes);
    } while (documents == null || !keepAll(changes, target, documents));
  }

  /** Freezes the recent changes, unless there are none or others are still frozen. */
  public synchronized void freeze() {
    if (frozen != null || recent.isEmpty()) {
      return;
    }
    wholeOrFatal(
        () -> {
          frozen = recent;
          recent = new Recent(archive.mapping(), maxRecentBytes);
          held.forEach(number -> shards[number] = shard(number).afterFreeze());
        });
    publish();
    onFrozen.run();
  }

  /** Puts each shard's new segment in the place of its frozen changes. */
  public synchronized void finishFold(Map<Integer, Segment> folded) throws IOException {
    var hidden = new HashMap<Integer, List<Integer>>();
    for (Entry entry : overtaken) {
      Segment segment = folded.get(entry.key().shard());
      if (segment != null) {
        hidden
            .computeIfAbsent(entry.key().shard(), _ -> new ArrayList<>())
            .add(segment.rows().find(entry.id()));
      }
    }
    BiConsumer<Integer, Segment> install =
        (number, segment) -> {
          // A shard that was dropped meanwhile has no frozen changes, even if it is held again.
          if (held.contains(number) && !shard(number).frozen().isEmpty()) {
            int[] rows = hidden.getOrDefault(number, List.of()).stream().mapToInt(i -> i).toArray();
            shards[number] =
                shard(number).afterFold(MaskedSegment.of(segment, Mask.NONE).hiding(rows));
          } else {
            segment.release();
          }
        };
    wholeOrFatal(() -> folded.forEach(install));
    overtaken.clear();
    frozen = null;
    publish();
    notifyAll();
  }

  public synchronized void finishMerge(Merged merged) {
    Shard shard = shards[merged.shard()];
    List<MaskedSegment> segments = shard == null ? null : merged.applyTo(shard.segments());
    if (shard != null && segments != null) {
      shards[merged.shard()] = shard.withSegments(segments);
      publishWithout(merged.sources().stream().map(MaskedSegment::segment).toList());
    } else if (merged.result() != null) {
      merged.result().release();
    }
  }

  /** Starts to hold each shard that is not held yet. */
  public synchronized void add(List<Opened> added) {
    List<Opened> unheld = added.stream().filter(o -> !held.contains(o.shard().number())).toList();
    wholeOrFatal(() -> hold(unheld));
    publish();
  }

  /** Stops holding the segment's shard, unless the segment has left it, and says whether it did. */
  public synchronized boolean removeShardOf(Segment segment) {
    int number = segment.shard();
    boolean has = held.contains(number) && shard(number).files().contains(segment);
    if (has) {
      remove(ShardSet.of(number));
    }
    return has;
  }

  public synchronized void remove(ShardSet numbers) {
    wholeOrFatal(() -> publishWithout(forget(numbers)));
  }

  /** Holds the shard in place of whatever was held of it. */
  public synchronized void replace(Opened opened) {
    wholeOrFatal(
        () -> {
          List<Segment> departed = forget(ShardSet.of(opened.shard().number()));
          hold(List.of(opened));
          publishWithout(departed);
        });
  }

  /** How near writes are to waiting for a fold: from 0 to 1. */
  public synchronized double fill() {
    return recent.fill();
  }

  public synchronized long recentBytes() {
    return recent.bytes() + (frozen == null ? 0 : frozen.bytes());
  }

  /** Fails the calls that wait for room, and all later ones. */
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  /** Deletion records have room of their own, so that they wait for no fold of documents. */
  private synchronized void applyDeletions(List<Prepared> changes)
      throws IOException, InterruptedException {
    int[] documents = new int[changes.size()];
    Arrays.fill(documents, Entry.NO_DOCUMENT);
    var _ = keepAll(changes, awaitRoom(Recent::isFullOfDeletions), documents);
  }

  /** Fails if the changes that the documents were indexed with have been frozen since. */
  private synchronized boolean keepAll(List<Prepared> changes, Recent target, int[] documents)
      throws IOException {
    if (target != recent) {
      return false;
    }
    NotHeldException notHeld = null;
    try {
      for (int i = 0; i < documents.length; i++) {
        int shard = changes.get(i).key().shard();
        if (held.contains(shard)) {
          keepIfAbove(changes.get(i), documents[i]);
        } else {
          notHeld = new NotHeldException(shard);
        }
      }
    } finally {
      publish();
    }
    if (notHeld != null) {
      throw notHeld;
    }
    return true;
  }

  private void keepIfAbove(Prepared change, int document) throws IOException {
    Shard shard = shard(change.key().shard());
    Place place = shard.locate(change.key().id(), sequence);
    Row old = place == null ? ABSENT : place.held().row();
    if (change.row().version().isAbove(old.version())) {
      wholeOrFatal(() -> keep(change, document, place, old));
    }
  }

  private void keep(Prepared change, int document, @Nullable Place place, Row old) {
    Shard shard = shard(change.key().shard());
    Map<String, Entry> entries = shard.recent();
    String id = change.key().id();
    var kept = new Entry(change, document, ++sequence, entries.get(id));
    recent.keep(kept);
    entries.put(id, kept);
    switch (place) {
      case null -> {}
      case Place.OnDisk(Segment segment, int row) ->
          shards[shard.number()] = shard.hiding(segment, row);
      case Place.InMemory(Entry entry, boolean isFrozen) when isFrozen -> {
        requireNonNull(frozen).hide(entry);
        overtaken.add(entry);
      }
      case Place.InMemory(Entry entry, _) -> recent.hide(entry);
    }
    totals = totals.replacing(shard.number(), old, change.row());
    derived.keep(change, old.live());
  }

  private synchronized Recent awaitRoom(Predicate<Recent> mustWaitIfFull)
      throws InterruptedException {
    while (!closed && recent.fill() >= 1) {
      if (frozen == null) {
        freeze();
      } else if (mustWaitIfFull.test(recent)) {
        wait();
      } else {
        break;
      }
    }
    if (closed) {
      throw new AlreadyClosedException("the index is closed");
    }
    return recent;
  }

  private List<Segment> forget(ShardSet numbers) {
    var departed = new ArrayList<Segment>();
    for (int number : numbers.intersect(held)) {
      Shard shard = shard(number);
      shard.recent().values().forEach(recent::hide);
      shard.frozen().values().forEach(entry -> requireNonNull(frozen).hide(entry));
      departed.addAll(shard.files());
      shards[number] = null;
    }
    derived.drop(numbers.intersect(held));
    held = held.minus(numbers);
    return departed;
  }

  private void hold(List<Opened> opened) {
    for (Opened each : opened) {
      shards[each.shard().number()] = each.shard();
      totals = totals.with(each.shard().number(), each.totals());
    }
    List<Shard> added = opened.stream().map(Opened::shard).toList();
    held = held.union(ShardSet.of(added, Shard::number));
    derived.hold(added, this::publish);
  }

  private Shard shard(int number) {
    return requireNonNull(shards[number]);
  }

  private void publishWithout(List<Segment> departed) {
    departed.forEach(Segment::retire);
    Epoch ended = epoch;
    epoch = ended.without(departed);
    publish();
    ended.leave();
  }

  /** The thread's handler stops the node, whether or not anyone waits for this call. */
  private void wholeOrFatal(Runnable change) {
    requireUnbroken();
    try {
      change.run();
    } catch (RuntimeException | Error e) {
      broken = new AssertionError("a change to the index was left half made", e);
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, broken);
      throw broken;
    }
  }

  private void requireUnbroken() {
    if (broken != null) {
      throw broken;
    }
  }

  private synchronized void publish() {
    requireUnbroken();
    published = snapshot();
  }

  private Snapshot snapshot() {
    Recent.View frozenView = frozen == null ? null : frozen.view();
    return new Snapshot(
        shards.clone(),
        held,
        totals,
        recent.view(),
        frozenView,
        derived.snapshot(),
        sequence,
        epoch);
  }
}
