package quillstone.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Gate;
import quillstone.model.search.Margin;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;
import quillstone.testkit.search.BruteForce;

/** A cluster that is a map, searched by brute force. */
final class MemoryArchive implements Documents, Searches {
  /** A search for this many hits throws. */
  static final int UNFORESEEN_SIZE = 666;

  private static final Codec<Search> WIRE = Codec.of(Search.class);

  private final CollectionSpec collection;
  private final BruteForce bruteForce;
  private final Map<String, Change> changes = new HashMap<>();
  private final Map<Head, Long> storedNanos = new HashMap<>();
  private long clock;

  /** The time by which versions age. */
  volatile LongSupplier nanos = System::nanoTime;

  /** If set, what every write and read comes to. */
  volatile Outcome forcedOutcome;

  /** If set, what all the writes of a call come to, unless they are all takedowns. */
  volatile Outcome forcedBesideOthers;

  /** If set, what every read comes to. */
  volatile Outcome forcedRead;

  /** Another client's writes, of which one follows each read at once. */
  final Queue<Write> afterReads = new ConcurrentLinkedQueue<>();

  /** Writes ask for their client, and take effect, once this completes. */
  volatile CompletableFuture<Void> survey = completedFuture(null);

  /** How long writes are said to have stood still. */
  volatile long stalledNanos;

  final Queue<CompletableFuture<List<Outcome>>> calls = new ConcurrentLinkedQueue<>();

  /** If set, writes take effect at once and are answered when this completes. */
  volatile CompletableFuture<Void> slowness;

  final List<CompletableFuture<List<Outcome>>> slowWrites = new CopyOnWriteArrayList<>();
  volatile long lastWriteTimeoutNanos;

  /** If set, what every search comes to. */
  volatile CompletableFuture<Answer> forcedAnswer;

  /** An id that reads find, and searches do not. */
  volatile String deletedOnOneReplica;

  volatile ShardSet missing = ShardSet.EMPTY;

  /** Whether its gate says that many searches have just been refused. */
  volatile boolean refusing;

  volatile Margin margin = Margin.USUAL;

  /** A search for more is rejected, as if their text were too long. */
  volatile int mostHits = Integer.MAX_VALUE;

  /** Sees each search before it is answered, and may let time pass. */
  volatile Consumer<Search> onSearch = _ -> {};

  volatile long lastDeadlineNanos;
  volatile boolean lastFresh;
  volatile Search lastSearch;

  MemoryArchive(CollectionSpec collection) {
    this.collection = collection;
    this.bruteForce = new BruteForce(collection.mapping());
  }

  synchronized Change stored(String id) {
    return changes.getOrDefault(id, Change.absent(Key.of(id, collection.shardCount())));
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    lastWriteTimeoutNanos = terms.timeoutNanos();
    List<Outcome> gone =
        Collections.nCopies(writes.size(), new Outcome.Refused(Outcome.Reason.OVERLOADED, "gone"));
    CompletableFuture<List<Outcome>> outcomes =
        survey
            .thenCompose(_ -> terms.requester().stillWaits(stalledNanos))
            .thenCompose(waits -> waits ? store(writes, terms) : completedFuture(gone));
    calls.add(outcomes);
    return outcomes;
  }

  private synchronized CompletableFuture<List<Outcome>> store(
      List<Write> writes, WriteTerms terms) {
    boolean others = writes.stream().anyMatch(write -> write.action() != Action.TAKEDOWN);
    Outcome forced = others && forcedBesideOthers != null ? forcedBesideOthers : forcedOutcome;
    List<Outcome> outcomes =
        writes.stream().map(write -> forced == null ? apply(write) : forced).toList();
    if (slowness == null) {
      return completedFuture(outcomes);
    }
    CompletableFuture<List<Outcome>> slow = slowness.thenApply(_ -> outcomes);
    terms.requester().onHangUp(() -> slow.cancel(false));
    slowWrites.add(slow);
    return slow;
  }

  synchronized int size() {
    return changes.size();
  }

  @Override
  public synchronized CompletableFuture<List<Outcome>> get(List<String> ids, long timeout) {
    Outcome forced = forcedRead == null ? forcedOutcome : forcedRead;
    List<Outcome> read =
        ids.stream().map(id -> forced == null ? new Outcome.Found(stored(id)) : forced).toList();
    if (!afterReads.isEmpty()) {
      apply(afterReads.remove());
    }
    return completedFuture(read);
  }

  @Override
  public synchronized CompletableFuture<Long> ageOf(Head head, long timeoutNanos) {
    return completedFuture(nanos.getAsLong() - storedNanos.get(head));
  }

  @Override
  public synchronized CompletableFuture<Answer> search(
      Search search, boolean fresh, long deadline) {

    if (search.limit() == UNFORESEEN_SIZE) {
      throw new IllegalStateException("a failure that nobody foresaw");
    }
    lastFresh = fresh;
    lastDeadlineNanos = deadline;
    onSearch.accept(search);
    if (forcedAnswer != null) {
      return forcedAnswer;
    }
    if (search.limit() > mostHits) {
      return completedFuture(new Answer.Rejected("the hits are too large"));
    }
    lastSearch = WIRE.decode(WIRE.encode(search.keptToSlice(collection.shardCount())));
    ShardSet all = ShardSet.range(0, collection.shardCount());
    ShardSet searched = all.minus(missing).minus(search.skipped(all));
    ShardSet covered = searched.union(search.skipped(all));
    var visible =
        changes.values().stream()
            .filter(
                c ->
                    searched.contains(c.key().shard()) && !c.key().id().equals(deletedOnOneReplica))
            .toList();
    Statistics statistics =
        Objects.requireNonNullElseGet(
            lastSearch.statistics(), () -> bruteForce.statistics(search.query(), visible));
    DraftResolver resolver = bruteForce.resolver(search, statistics, visible);
    Search plain = resolver.resolve(lastSearch);
    statistics = resolver.statistics();
    return completedFuture(
        new Answer.Found(
            bruteForce.rank(new Task.Rank(plain, statistics, 0), visible),
            new Coverage(collection.shardCount(), covered),
            statistics,
            resolver.cutTerms()));
  }

  @Override
  public Gate gate() {
    return new Gate() {
      @Override
      public boolean admitsSearch(long waitedNanos, long timeoutNanos) {
        return true;
      }

      @Override
      public boolean admitsPut() {
        return true;
      }

      @Override
      public boolean isRefusing() {
        return refusing;
      }

      @Override
      public Margin margin() {
        return margin;
      }
    };
  }

  private Outcome apply(Write write) {
    Change old = stored(write.id());
    boolean takedown = write.action() == Action.TAKEDOWN;
    if (old.version().takenDown() && !takedown) {
      return new Outcome.Refused(Outcome.Reason.TAKEN_DOWN, "taken down");
    }
    Outcome.Refused conflict = write.conflictWith(old.head());
    if (conflict != null) {
      return conflict;
    }
    if (write.isChecking()) {
      return new Outcome.Found(old);
    }
    if (write.isKeeping()) {
      var kept =
          new Change(old.key(), old.version().underBallot(new Stamp(1, ++clock, 0)), old.body());
      changes.put(write.id(), kept);
      storedNanos.put(kept.head(), nanos.getAsLong());
      return new Outcome.Written(kept.head(), true, new byte[0]);
    }
    long external = Math.max(write.externalVersion(), old.version().external());
    var version =
        new Version(
            takedown,
            0,
            external,
            new Stamp(1, ++clock, clock),
            null,
            0,
            write.action() == Action.PUT ? write.routing() : null,
            null,
            write.isUnrouted());
    var change = new Change(old.key(), version, write.body());
    changes.put(write.id(), change);
    storedNanos.put(change.head(), nanos.getAsLong());
    return new Outcome.Written(
        change.head(),
        old.action() == Action.PUT,
        change.version().takenDown() ? change.body() : new byte[0]);
  }
}
