package quillstone.postings;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.load.SavedRows;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.Totals;

/**
 * Keeps the derived index in step with a node's shards. Thread-safe. The caller decides which
 * version of an id wins, and makes its changes and takes its snapshots under one lock of its own,
 * so that a snapshot here shows the same versions as one there.
 *
 * <p>Nothing here is needed for a right answer. If memory runs short or packing fails, shards leave
 * {@link PostingsSnapshot#shards}, and their own Lucene indexes answer for them.
 */
public final class NodePostings implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodePostings.class);

  /** With two, small merges go on while a large one runs. */
  public static final int MERGE_THREADS = 2;

  /** This many searches since a tail last filled make it worth packing at once. */
  private static final int SEARCHES_PER_TAIL = 16;

  private final AtomicInteger searches = new AtomicInteger();
  private final FieldNumbers fields;
  private final PostingsSettings settings;
  private final Executor mergeThreads;
  private final Inventory inventory;
  private int merges;
  private boolean closed;

  public NodePostings(Mapping mapping, PostingsSettings settings, Executor mergeThreads) {
    this.settings = settings;
    this.mergeThreads = mergeThreads;
    fields = new FieldNumbers(mapping);
    inventory = new Inventory(fields, settings, this::noteSearch);
  }

  /** Starts to hold these shards, empty. */
  public synchronized void create(ShardSet shards) {
    inventory.endLoad(inventory.beginLoad(shards), !closed);
  }

  /**
   * Starts to hold these shards, and returns at once. Their changes from now on must be passed in
   * as usual, and they can be searched once the future has completed.
   *
   * @param saved rows of some of their documents
   * @param stored all their documents in order of shard, which must stay open and unchanged until
   *     then. Which of them are wanted is asked once the saved rows have been read.
   * @param threads four of them take up to half of the heap
   */
  public synchronized CompletableFuture<Void> load(
      ShardSet shards, List<SavedRows> saved, List<StoredDocuments> stored, Executor threads) {
    if (closed) {
      return CompletableFuture.completedFuture(null);
    }
    Inventory.Load load = inventory.beginLoad(shards);
    return new Loading(
            fields.mapping(), settings, threads, () -> isWanted(load), draft -> add(load, draft))
        .start(saved, stored)
        .whenComplete((_, failure) -> endLoad(load, failure == null));
  }

  public synchronized void drop(ShardSet shards) {
    inventory.drop(shards);
    startMerges();
  }

  /**
   * Adds a document, unless its shard is not held.
   *
   * @param replaces whether the id has a live document. Looking for none would cost a cache miss in
   *     every segment.
   * @param payload comes back with every match of the document
   */
  public synchronized void put(
      Key key, AnalyzedDocument document, boolean replaces, byte[] payload) {
    if (replaces) {
      inventory.kill(key);
    }
    if (inventory.add(key, document, payload)) {
      searches.set(0);
      startMerges();
    }
  }

  public synchronized void remove(Key key) {
    inventory.kill(key);
  }

  /** Waits while packing is far behind. Call it before a batch of puts, holding no other lock. */
  public synchronized void awaitRoom() throws InterruptedException {
    while (merges > 0 && HeldSegment.bytes(tails()) > 2 * settings.idleTailBytes()) {
      wait();
    }
  }

  /** Waits until there is nothing left to merge. */
  public synchronized void awaitMerges() throws InterruptedException {
    searches.set(SEARCHES_PER_TAIL);
    startMerges();
    while (merges > 0) {
      wait();
    }
  }

  public synchronized PostingsSnapshot snapshot() {
    return inventory.snapshot();
  }

  /** The packed segments that have live documents. Those of tails are not among them. */
  public synchronized List<LiveRows> packed() {
    var packed = new ArrayList<LiveRows>();
    for (HeldSegment held : inventory.segments()) {
      if (held.segment() instanceof PackedSegment segment && held.live() > 0) {
        packed.add(new LiveRows(segment, held.dead().share()));
      }
    }
    return packed;
  }

  public synchronized int segmentCount() {
    return inventory.segments().size();
  }

  /** Nearly all of it is off the heap. */
  public synchronized long bytesUsed() {
    return HeldSegment.bytes(inventory.segments());
  }

  /** Frees the memory. Merges and loads that are running free theirs when they end. */
  @Override
  public synchronized void close() {
    closed = true;
    inventory.evict(inventory.shards());
    startMerges();
  }

  private List<HeldSegment> tails() {
    return inventory.segments().stream().filter(HeldSegment::isTail).toList();
  }

  /** Takes no lock, and nearly always only reads. */
  private void noteSearch() {
    if (searches.get() < SEARCHES_PER_TAIL && searches.incrementAndGet() == SEARCHES_PER_TAIL) {
      mergeThreads.execute(this::startMerges);
    }
  }

  private synchronized void startMerges() {
    retire(
        inventory.segments().stream()
            .filter(held -> held.live() == 0 && !held.isMerging())
            .toList(),
        null);
    long documents = inventory.segments().stream().mapToLong(HeldSegment::live).sum();
    var policy =
        new MergePolicy(
            settings.capacity(documents), settings.segmentTerms(), settings.idleTailBytes());
    while (!closed && merges < MERGE_THREADS) {
      List<HeldSegment> sources =
          policy.choose(
              inventory.segments(),
              inventory.totalsWithout(List.of()),
              searches.get() >= SEARCHES_PER_TAIL);
      if (sources.isEmpty()) {
        return;
      }
      var merge = new Merge(fields, sources, inventory.totalsWithout(sources));
      merges++;
      var _ =
          CompletableFuture.supplyAsync(merge::pack, mergeThreads)
              .whenComplete((packed, failure) -> endMerge(merge, packed, failure));
    }
  }

  private synchronized void endMerge(
      Merge merge, @Nullable PackedSegment packed, @Nullable Throwable failure) {
    merges--;
    notifyAll();
    if (failure != null) {
      LOG.error("Packing failed. Until a restart, searches take the slower path.", failure);
      inventory.evict(inventory.shards());
    }
    retire(merge.sources(), packed == null ? null : merge.catchUp(packed));
    keepToBudget();
    startMerges();
  }

  private void retire(List<HeldSegment> old, @Nullable HeldSegment successor) {
    if (old.isEmpty()) {
      return;
    }
    inventory.replace(old, successor);
    Executor later = CompletableFuture.delayedExecutor(settings.grace().toNanos(), NANOSECONDS);
    for (HeldSegment held : old) {
      if (held.segment() instanceof PackedSegment packed) {
        later.execute(packed::close);
      }
    }
  }

  /**
   * Keeps only two shards in five, since a segment is packed anew only once it is half dead. Until
   * that has been done the bytes in use stay high, so the live ones must be high as well.
   */
  private void keepToBudget() {
    long live = inventory.segments().stream().mapToLong(HeldSegment::liveBytes).sum();
    if (bytesUsed() > settings.maxBytes() && live > settings.maxBytes() / 3 * 2) {
      ShardSet held = inventory.shards();
      ShardSet evicted = ShardSet.of(held.stream().skip(held.size() * 2L / 5).toArray());
      LOG.warn(
          "Fast search has outgrown its {} MB of memory. Shards {} take the slower path.",
          settings.maxBytes() >> 20,
          evicted);
      inventory.evict(evicted);
    }
  }

  private synchronized boolean isWanted(Inventory.Load load) {
    return inventory.isWanted(load);
  }

  private PackedSegment add(Inventory.Load load, Draft draft) {
    Totals others;
    synchronized (this) {
      others = inventory.totalsWithout(List.of());
    }
    PackedSegment packed = draft.pack(fields, others);
    synchronized (this) {
      inventory.addLoaded(load, packed, draft.vacancies());
      keepToBudget();
      startMerges();
    }
    return packed;
  }

  private synchronized void endLoad(Inventory.Load load, boolean succeeded) {
    inventory.endLoad(load, succeeded);
    startMerges();
  }
}
