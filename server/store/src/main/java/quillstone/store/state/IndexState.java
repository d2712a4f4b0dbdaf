package quillstone.store.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionSource;

/**
 * Makes every change to what a node holds, under one lock that is never held across a write to the
 * disk or the indexing of a document. Readers take no lock.
 *
 * <p>Invariant: a new version appears, and the document that it replaces is masked, in the same
 * snapshot. So no reader sees both, or neither. A change that fails half way would break that, so
 * it stops the node, and nothing is published after it.
 */
public final class IndexState {
  /** A snapshot whose only versions outside files are in these buffers. It must be closed. */
  public record CommitPoint(IndexSnapshot snapshot, List<FrozenBuffer> frozen) {}

  private final BufferLimits limits;
  private final List<FrozenBuffer> frozen = new ArrayList<>();
  private final BufferBudget budget;

  /** Held from the indexing of some documents until they are shown. It is taken first. */
  private final Object indexing = new Object();

  private Runnable onFrozen = () -> {};
  private Consumer<Rewrite> onRewrite = _ -> {};
  private Catalog catalog;
  private FieldTotals totals;
  private volatile VersionBuffer open;
  private VersionSource openSource;
  private Epoch epoch = new Epoch();
  private long openedInEpoch;
  private long changeCount;
  private long removalCount;
  private boolean closed;
  private volatile @Nullable AssertionError broken;
  private volatile CollectionSpec collection;
  private volatile IndexSnapshot published;
  private volatile Buffered buffered = Buffered.NONE;

  /** It takes over the first references of the catalog's files. */
  public IndexState(
      CollectionSpec collection, Catalog committed, FieldTotals ofCommitted, BufferLimits limits) {
    this.collection = collection;
    this.limits = limits;
    budget = limits.budget();
    catalog = committed;
    totals = ofCommitted;
    openBuffer(false);
    published = new IndexSnapshot(catalog, totals, epoch);
    budget.join(this);
  }

  /** Names who starts a flush. It is called under the lock, and must not block. */
  public synchronized void onFrozen(Runnable listener) {
    onFrozen = listener;
  }

  /** Names who is shown each rewrite before it is published. It is called under the lock. */
  public synchronized void onRewrite(Consumer<Rewrite> listener) {
    onRewrite = listener;
  }

  /** Later puts may have the fields that this mapping has gained. */
  public void extend(Mapping later) {
    CollectionSpec last = collection;
    collection = last.with(later);
  }

  /** The latest snapshot, whose files stay readable until the caller closes it. */
  public IndexSnapshot pin() {
    while (true) {
      IndexSnapshot snapshot = published;
      if (snapshot.tryPin()) {
        return snapshot;
      }
    }
  }

  /** The latest catalog, for a caller that reads no file. */
  public Catalog peek() {
    return published.catalog();
  }

  /**
   * Keeps each of a few changes that is above the held version, once the buffers have room. A shard
   * that is not held, or a damaged file, fails the call but not the other changes.
   */
  public void apply(List<PreparedChange> changes) throws InterruptedException {
    try {
      if (changes.stream().allMatch(change -> change.document() == null)) {
        applyTombstones(changes);
      } else {
        applyDocuments(changes);
      }
    } finally {
      budget.freezeExcess();
    }
  }

  private void applyDocuments(List<PreparedChange> changes) throws InterruptedException {
    open.prepare(changes);
    synchronized (indexing) {
      widenIfDue();
      while (true) {
        freezeIfDue();
        VersionBuffer target = awaitRoom(() -> fill() >= 1 || budget.isHeldUpByReaders());
        List<PreparedChange> fresh = target.withoutStale(changes);
        if (keepUnlessFrozen(fresh, target, index(fresh, target))) {
          return;
        }
      }
    }
  }

  /**
   * Freezes what is due here, and what the node's buffers have no room for. Call it now and then.
   */
  public void tidyBuffers() {
    freezeIfDue();
    budget.tidy();
  }

  /** Freezes the open buffer if it is large enough. */
  public synchronized void freezeIfDue() {
    if (limits.isOverdue(open) || (frozen.size() < limits.maxFrozen() && limits.isDue(open))) {
      freeze();
    }
  }

  /** See {@link BufferLimits#isPremature}. */
  public synchronized boolean isTooSoonToFreeze() {
    return limits.isPremature(open);
  }

  synchronized void freezeNow() {
    freeze();
  }

  long openBytes() {
    return buffered.openBytes();
  }

  public synchronized CommitPoint freezeAndPin() {
    freeze();
    return new CommitPoint(pin(), frozen());
  }

  public synchronized List<FrozenBuffer> frozen() {
    return List.copyOf(frozen);
  }

  /** Puts the files of a flush or a merge in the place of their sources. */
  public synchronized void install(Rewrite rewrite) {
    onRewrite.accept(rewrite);
    publish(wholeOrFatal(() -> rewrite.applyTo(catalog)), rewrite.files());
    List<FrozenBuffer> flushed =
        frozen.stream().filter(buffer -> catalog.maskOf(buffer.source()) == null).toList();
    frozen.removeAll(flushed);
    flushed.forEach(buffer -> budget.lingering().add(this, buffer, epoch.number() - 1));
    countBuffered();
    freezeIfDue();
    notifyAll();
  }

  /**
   * Installs a merge, unless one of its sources has left meanwhile. It would then take the shards
   * of that source for dropped, and a damaged source's are not.
   */
  public synchronized boolean installIfCurrent(Rewrite merge) {
    boolean current = merge.findsAllSourcesIn(catalog);
    if (current) {
      install(merge);
    } else {
      publish(catalog, merge.files());
    }
    return current;
  }

  /**
   * Forgets some shards and starts to hold others, in one step.
   *
   * @param added those that are already held must also be dropped
   * @param counted the totals of what is added
   */
  public synchronized void replace(ShardSet dropped, Catalog added, FieldTotals counted) {
    if (open.shards().intersects(dropped)) {
      freeze();
    }
    Catalog next =
        catalog
            .without(dropped, System.currentTimeMillis())
            .edited(openSource, _ -> requireNonNull(catalog.maskOf(openSource)))
            .with(added.held(), added.sources());
    totals = totals.with(added.held().union(dropped.intersect(collection.shards())), counted);
    removalCount += dropped.size();
    publish(next, List.of());
  }

  /** Goes on without the damaged sources. The shards answer no read until they are made whole. */
  public synchronized void lose(Predicate<MaskedSource> damaged, ShardSet shards) {
    removalCount++;
    publish(catalog.losing(damaged, shards), List.of());
  }

  /** Lets incomplete shards be read as they are now. It counts their documents again. */
  public synchronized void makeWhole(ShardSet shards) {
    Catalog theirs = catalog.keeping(masked -> masked.shards().intersects(shards));
    totals = totals.with(shards, FieldTotals.of(collection, theirs.sources()));
    publish(catalog.withIncomplete(catalog.incomplete().minus(shards)), List.of());
  }

  /**
   * How near puts are to waiting for a flush: from 0 to 1 or more. It takes no lock. A flush asks
   * all the time, and at its low priority would keep puts waiting whenever it lost the processor.
   */
  public double fill() {
    return limits.fill(buffered.documents());
  }

  public long bufferedBytes() {
    return buffered.bytes();
  }

  /** The heap of the fields' totals. It takes no lock. */
  public long totalsBytes() {
    return published.totalsBytes();
  }

  /** How many changes have been kept since the node started. */
  public synchronized long changeCount() {
    return changeCount;
  }

  /** It rises with each takedown, and each loss or drop of a shard. */
  public synchronized long removalCount() {
    return removalCount;
  }

  /** Fails the calls that wait for room, and all later ones. */
  public synchronized void close() {
    closed = true;
    countBuffered();
    budget.leave(this);
    notifyAll();
  }

  private synchronized void applyTombstones(List<PreparedChange> changes)
      throws InterruptedException {
    var _ = awaitRoom(budget::isFullOfTombstones);
    int[] docs = new int[changes.size()];
    Arrays.fill(docs, StoredVersion.TOMBSTONE);
    keepAll(changes, docs, requireNonNull(openSource.index()));
  }

  /** Nothing is shown until it is kept, so a buffer that fails is good up to there. */
  private VersionBuffer.Indexed index(List<PreparedChange> changes, VersionBuffer target) {
    try {
      return target.index(changes);
    } catch (RuntimeException | Error e) {
      abandon(target);
      throw e;
    }
  }

  private synchronized void widenIfDue() {
    if (open.lacksFieldsOf(collection.mapping())) {
      abandon(open);
    }
  }

  private synchronized void abandon(VersionBuffer buffer) {
    if (buffer.equals(open) && open.isEmpty()) {
      catalog = catalog.keeping(masked -> !masked.source().equals(openSource));
      openBuffer(false);
      publish(catalog, List.of());
    } else if (buffer.equals(open)) {
      freeze();
    }
  }

  private synchronized boolean keepUnlessFrozen(
      List<PreparedChange> changes, VersionBuffer target, VersionBuffer.Indexed indexed) {
    if (!target.equals(open)) {
      return false;
    }
    open.show(indexed);
    keepAll(changes, indexed.docs(), indexed.index());
    return true;
  }

  private void keepAll(List<PreparedChange> changes, int[] docs, Segment index) {
    long nowMillis = System.currentTimeMillis();
    RuntimeException failure =
        wholeOrFatal(
            () -> {
              RuntimeException last = null;
              refreshOpenSource();
              for (int i = 0; i < docs.length; i++) {
                RuntimeException refused = keep(changes.get(i).stored(docs[i]), index, nowMillis);
                last = refused == null ? last : refused;
              }
              return last;
            });
    published = new IndexSnapshot(catalog, totals, epoch);
    countBuffered();
    freezeIfDue();
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns why the held version could not be read, and then has changed nothing. */
  private @Nullable RuntimeException keep(StoredVersion change, Segment index, long nowMillis) {
    int shard = change.key().shard();
    Mapping mapping = collection.mapping();
    Catalog.Located old;
    FieldTotals remaining = totals;
    try {
      old = catalog.locate(change.key());
      if (old != null && old.stored().isDocument()) {
        remaining =
            totals.plus(
                shard, requireNonNull(old.source().index()), mapping, old.stored().doc(), -1);
      }
    } catch (RuntimeException e) {
      mask(openSource, change, nowMillis);
      return e;
    }
    if (!change.version().isAbove(old == null ? Version.NONE : old.stored().version())) {
      mask(openSource, change, nowMillis);
      return null;
    }
    if (old != null) {
      mask(old.source(), old.stored(), nowMillis);
    }
    open.keep(change);
    refreshOpenSource();
    totals =
        change.isDocument() ? remaining.plus(shard, index, mapping, change.doc(), 1) : remaining;
    changeCount++;
    removalCount += change.version().takenDown() ? 1 : 0;
    return null;
  }

  private void mask(VersionSource source, StoredVersion version, long nowMillis) {
    if (version.isDocument()) {
      catalog = catalog.edited(source, masked -> masked.without(version.doc(), nowMillis));
    }
  }

  private void countBuffered() {
    long bytes = open.heapBytes();
    long tombstoneBytes = open.tombstoneBytes();
    int documents = open.documentCount();
    for (FrozenBuffer buffer : frozen) {
      bytes += buffer.heapBytes();
      tombstoneBytes += buffer.tombstoneBytes();
      documents += buffer.documentCount();
    }
    Buffered now =
        closed ? Buffered.NONE : new Buffered(bytes, open.heapBytes(), tombstoneBytes, documents);
    budget.replace(buffered, now);
    buffered = now;
  }

  private void refreshOpenSource() {
    VersionSource fresh = open.snapshot();
    catalog =
        catalog.edited(
            openSource, old -> new MaskedSource(fresh, old.deletions(), old.shards(), 0));
    openSource = fresh;
  }

  private synchronized VersionBuffer awaitRoom(BooleanSupplier full) throws InterruptedException {
    while (!closed && full.getAsBoolean()) {
      freezeIfDue();
      wait(BufferBudget.POLL_MILLIS);
    }
    if (closed) {
      throw new AlreadyClosedException("the index is closed");
    }
    return open;
  }

  private void freeze() {
    requireUnbroken();
    if (open.isEmpty()) {
      return;
    }
    published =
        wholeOrFatal(
            () -> {
              Deletions dead = requireNonNull(catalog.maskOf(openSource)).deletions();
              var content = new MaskedSource(openSource, dead, open.shards(), 0);
              catalog = catalog.edited(openSource, _ -> content);
              frozen.add(new FrozenBuffer(content, open, openedInEpoch));
              openBuffer(limits.isLoading(open));
              return new IndexSnapshot(catalog, totals, epoch);
            });
    countBuffered();
    onFrozen.run();
  }

  /** It counts for every shard, so it must be frozen before one that it has is dropped. */
  private void openBuffer(boolean forLoad) {
    Segment largest =
        catalog.sources().isEmpty() ? null : catalog.sources().getFirst().source().index();
    open = new VersionBuffer(collection.mapping(), largest, forLoad);
    openedInEpoch = epoch.number();
    openSource = open.snapshot();
    ShardSet any = collection.shards();
    catalog =
        catalog.with(ShardSet.EMPTY, List.of(new MaskedSource(openSource, Deletions.NONE, any, 0)));
  }

  /** Releases the files, old or new, that the catalog lacks, once older snapshots are closed. */
  private void publish(Catalog next, List<SegmentFile> written) {
    requireUnbroken();
    var departed = new ArrayList<>(catalog.files());
    departed.addAll(written);
    departed.removeAll(next.files());
    departed.forEach(SegmentFile::retire);
    Epoch ended = epoch;
    epoch = ended.without(departed);
    catalog = next;
    published = new IndexSnapshot(catalog, totals, epoch);
    ended.leave();
    budget.lingering().noteEnded(this, ended);
  }

  /** The thread's handler stops the node, whether or not anyone waits for this call. */
  private <T extends @Nullable Object> T wholeOrFatal(Supplier<T> change) {
    requireUnbroken();
    try {
      return change.get();
    } catch (RuntimeException | Error e) {
      var failure = new AssertionError("a change to the index was left half made", e);
      broken = failure;
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      throw failure;
    }
  }

  private void requireUnbroken() {
    if (broken != null) {
      throw broken;
    }
  }
}
