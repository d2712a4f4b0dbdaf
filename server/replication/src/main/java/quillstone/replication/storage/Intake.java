package quillstone.replication.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.HeapShare;
import quillstone.model.runtime.Loop;
import quillstone.replication.BatchTimer;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.log.CopyClaims;
import quillstone.replication.log.Frame;
import quillstone.replication.log.LogReader.Opened;
import quillstone.replication.log.LogWriter;

/**
 * Takes changes into the log and then into the index. All that arrives during one fsync, or one
 * {@link BatchTimer}, shares the next fsync. Each frame has a <em>ticket</em>, and frames finish in
 * the order of their tickets.
 *
 * <p>A coordinator's deletes and takedowns join the first frame that is still to be written, go to
 * the index by themselves, and are confirmed without waiting for any put to be indexed. So a
 * confirmation may name a position that is durable but still beyond {@link #end}.
 */
public final class Intake {
  /** A log that has taken longer than this over one frame has stalled. */
  private static final long LOG_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * So has an index that has finished no frame for this long. It may wait out a flush or a merge.
   */
  private static final long INDEX_STALL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** About what a change takes in memory, apart from its id, routing and body. */
  private static final long CHANGE_OVERHEAD_BYTES = 200;

  /** Puts that have begun may take twice the room of new ones, and removals as much again. */
  private static final int ROOMS = 4;

  /** A frame from its first change until it is searchable. */
  private static final class Draft {
    final long ticket;
    final long openedNanos;
    final List<Frame.Batch> batches = new ArrayList<>();
    final List<Frame.Batch> removals = new ArrayList<>();
    final List<Runnable> waiters = new ArrayList<>();
    final List<Consumer<LogPosition>> removers = new ArrayList<>();
    ShardSet rebuilt = ShardSet.EMPTY;
    boolean startsSegment;
    boolean hasBulk;
    long bytes;
    long removalBytes;
    int partsToApply;
    @Nullable Frame applied;

    Draft(long ticket, long openedNanos) {
      this.openedNanos = openedNanos;
      this.ticket = ticket;
    }
  }

  private final Loop loop;
  private final LogWriter log;
  private final Holdings holdings;
  private final History history;
  private final RecentChanges recent;
  private final LatestChanges latest;
  private final DecidedVersions decided;
  private final Promises promises;
  private final BatchTimer beat;
  private final long boot;
  private final long frameBytes;
  private final Allowance heap;
  private final ArrayDeque<Draft> unwritten = new ArrayDeque<>();
  private final ArrayDeque<Draft> unfinished = new ArrayDeque<>();
  private Runnable onChanges = () -> {};
  private CopyClaims loggedKnowledge = CopyClaims.NONE;
  private LogPosition written;
  private LogPosition durable;
  private LogPosition end;
  private boolean writing;
  private boolean decidedIsDue;
  private long lastTicket;
  private long durableTicket;
  private long confirmedTicket;
  private long removalBytes;
  private long screenedBytes;
  private long writeBeganNanos;
  private long movedNanos;

  public Intake(
      Loop loop,
      Opened opened,
      long boot,
      Holdings holdings,
      History history,
      ReplicationSettings settings) {
    this.loop = loop;
    this.log = opened.writer();
    this.written = opened.end();
    this.durable = opened.end();
    this.end = opened.end();
    this.beat = new BatchTimer(loop, settings.lingerNanos());
    this.boot = boot;
    this.holdings = holdings;
    this.history = history;
    this.recent = new RecentChanges(settings.recentChanges());
    this.latest = new LatestChanges(boot, settings.clockSlots(), loop.nanos());
    this.decided = new DecidedVersions(boot);
    this.promises = new Promises(loop, settings.recentChanges() / 8);
    this.frameBytes = settings.batchBytes();
    this.heap = Allowance.of(HeapShare.INTAKE, ROOMS * settings.intakeBytes());
  }

  /** Names the one listener, which runs whenever changes have become searchable. */
  public void watch(Runnable listener) {
    onChanges = listener;
  }

  public Promises promises() {
    return promises;
  }

  public DecidedVersions decided() {
    return decided;
  }

  /** Those of the shards in which the change of every promise is before {@link #end}. */
  public ShardSet uncontested(ShardSet shards) {
    boolean overtaken = !unfinished.isEmpty() && unfinished.getFirst().ticket <= confirmedTicket;
    return overtaken ? ShardSet.EMPTY : shards.minus(promises.withOpenPromises(shards));
  }

  /** Notes that a search has come. */
  public void noteSearch() {
    beat.noteSearch();
  }

  /** The position up to which the log is both durable and searchable. */
  public LogPosition end() {
    return end;
  }

  /** The position up to which the log is durable. No confirmation names a later one. */
  public LogPosition durable() {
    return durable;
  }

  /** The memory that unfinished changes take. */
  public long heldBytes() {
    return heap.heldBytes();
  }

  /** Whether new puts may begin. They have less room while the node's reserve is short. */
  public boolean hasRoomForPuts() {
    return heldBytes() <= Math.min(heap.limitBytes() / ROOMS, heap.roomBytes());
  }

  /** Whether it takes puts that were fetched from a peer. Clients' puts never fill that room. */
  public boolean hasRoomForCopies() {
    return heldBytes() + screenedBytes <= (heap.limitBytes() + heap.roomBytes()) / 2;
  }

  /** Counts fetched puts against that room while they are screened. A negative number ends that. */
  public void noteScreening(long bytes) {
    screenedBytes += bytes;
  }

  /** The part of that which {@link #takeRemovals} has brought. */
  public long removalBytes() {
    return removalBytes;
  }

  /** Whether neither the log nor the index has stalled, so that what waits will have its turn. */
  public boolean isMoving() {
    long now = loop.nanos();
    return (!writing || now - writeBeganNanos < LOG_STALL_NANOS)
        && (unfinished.isEmpty() || now - movedNanos < INDEX_STALL_NANOS);
  }

  /** Whether more is waiting than one frame holds. */
  public boolean hasBacklog() {
    return heldBytes() > frameBytes;
  }

  /**
   * Takes changes of the given shards, and returns the ticket that covers them all.
   *
   * @param inBulk whether they are part of a load or a copy, which may yield to searches
   */
  public long take(ShardSet shards, List<Change> changes, boolean inBulk) {
    var added = new ArrayList<Change>(changes.size());
    Draft draft = null;
    long ticket = 0;
    for (Change change : changes) {
      long taken = recent.ticketOf(change.key(), change.version());
      if (taken == RecentChanges.UNKNOWN) {
        draft = draft == null ? openDraft() : draft;
        taken = draft.ticket;
        recent.add(change.key(), change.version(), taken);
        added.add(change);
        draft.bytes += bytesOf(change);
        heap.take(bytesOf(change));
      }
      ticket = Math.max(ticket, taken);
    }
    if (draft != null) {
      draft.batches.add(new Frame.Batch(shards, added));
      draft.hasBulk |= inBulk;
    }
    return ticket;
  }

  /**
   * Takes deletes and takedowns ahead of the puts that wait, and gives the position by which they
   * are in the log once they are durable and searchable. One that is known already is taken again,
   * since what covers it may be waiting among puts.
   */
  public void takeRemovals(ShardSet shards, List<Change> changes, Consumer<LogPosition> then) {
    // What the log says of a shard before its rebuild is not what the shard holds afterwards.
    boolean mayOvertake =
        !unwritten.isEmpty() && unwritten.stream().allMatch(draft -> draft.rebuilt.isEmpty());
    Draft draft = mayOvertake ? unwritten.getFirst() : openDraft();
    for (Change change : changes) {
      if (recent.ticketOf(change.key(), change.version()) == RecentChanges.UNKNOWN) {
        recent.add(change.key(), change.version(), draft.ticket);
      }
      draft.bytes += bytesOf(change);
      draft.removalBytes += bytesOf(change);
      heap.take(bytesOf(change));
      removalBytes += bytesOf(change);
    }
    draft.removals.add(new Frame.Batch(shards, changes));
    draft.removers.add(then);
  }

  /** The ticket that covers this version, if it was taken lately, and otherwise a negative. */
  public long ticketOf(Head head) {
    return recent.ticketOf(head.key(), head.version());
  }

  /** A position after which the log has no change of the id that the index may be showing. */
  public LogPosition unchangedSince(Key key) {
    return latest.of(key);
  }

  /** The least time for which this replica has had the id's version. */
  public long unchangedNanos(Key key) {
    return latest.nanosSince(key, loop.nanos());
  }

  /** Notes that versions have come past the log, before any of them is served. */
  public void noteImport() {
    latest.noteChangeOfAll(loop.nanos());
  }

  public long ticketOfAllTaken() {
    return lastTicket;
  }

  /** The ticket that covers everything that the index may already be showing. */
  public long ticketOfAllShown() {
    return durableTicket;
  }

  /** The ticket that covers every removal that has been confirmed. */
  public long ticketOfAllConfirmed() {
    return confirmedTicket;
  }

  /** Runs the task once all under the ticket is durable, searchable and before {@link #end}. */
  public void after(long ticket, Runnable task) {
    for (Draft draft : unfinished.reversed()) {
      if (draft.ticket <= ticket) {
        draft.waiters.add(task);
        return;
      }
    }
    task.run();
  }

  /** Makes the holdings' present knowledge durable. */
  public void recordKnowledge(Runnable then) {
    openDraft().waiters.add(then);
  }

  /** Does the same if it has changed. Cursors that a crash forgets are simply earned again. */
  public void recordKnowledgeIfChanged() {
    decidedIsDue = decided.hasGrown();
    if (unfinished.isEmpty() && (decidedIsDue || !holdings.knowledge().equals(loggedKnowledge))) {
      recordKnowledge(() -> {});
    }
  }

  /** Does the same, and records that the log no longer explains what these shards hold. */
  public void recordRebuilt(ShardSet shards, Runnable then) {
    recent.clear();
    promises.interrupt(shards);
    Draft draft = openDraft();
    draft.rebuilt = draft.rebuilt.union(shards);
    draft.waiters.add(then);
  }

  /** Starts a segment, and runs the task once all earlier ones are in the index. */
  public void startSegment(Runnable then) {
    Draft draft = openDraft();
    draft.startsSegment = true;
    draft.waiters.add(then);
  }

  private Draft openDraft() {
    if (!unfinished.isEmpty()) {
      beat.noteOverlap();
    }
    if (unwritten.isEmpty() || unwritten.getLast().bytes >= frameBytes) {
      if (unfinished.isEmpty()) {
        movedNanos = loop.nanos();
      }
      var draft = new Draft(++lastTicket, loop.nanos());
      unwritten.add(draft);
      unfinished.add(draft);
    }
    if (!writing) {
      writing = true;
      writeBeganNanos = loop.nanos();
      loop.execute(this::writeNextOnBeat);
    }
    return unwritten.getLast();
  }

  private void writeNextOnBeat() {
    if (unwritten.isEmpty()) {
      writing = false;
      return;
    }
    Draft draft = unwritten.getFirst();
    boolean ample = unwritten.size() > 1 || draft.hasBulk;
    long nanos = ample ? 0 : beat.nanosUntilNext(draft.openedNanos);
    if (nanos == 0) {
      writeNext();
    } else {
      loop.schedule(nanos, this::writeNext);
    }
  }

  private void writeNext() {
    Draft draft = unwritten.removeFirst();
    if (draft.startsSegment) {
      log.roll();
    }
    Frame frame = seal(draft);
    latest.add(frame, loop.nanos());
    decided.add(frame);
    writeBeganNanos = loop.nanos();
    log.write(
        frame,
        () -> {
          durableTicket = draft.ticket;
          durable = frame.position();
          apply(draft, frame);
          writeNextOnBeat();
        });
  }

  private Frame seal(Draft draft) {
    // Knowledge alone does not move the position, or peers would follow each other for ever.
    List<Frame.Batch> batches =
        Stream.concat(draft.removals.stream(), draft.batches.stream()).toList();
    boolean moves = !batches.isEmpty() || !draft.rebuilt.isEmpty() || written.boot() != boot;
    LogPosition previous = written;
    written = moves ? new LogPosition(boot, previous.offset() + 1) : previous;
    CopyClaims knowledge = holdings.knowledge();
    boolean repeats = !log.atSegmentStart() && knowledge.equals(loggedKnowledge);
    loggedKnowledge = knowledge;
    Frame.Decided summary = decidedIsDue || log.atSegmentStart() ? decided.summarize() : null;
    decidedIsDue = false;
    return new Frame(
        previous, written, repeats ? null : knowledge, draft.rebuilt, batches, summary);
  }

  private void apply(Draft draft, Frame frame) {
    draft.partsToApply = 2;
    holdings.apply(
        draft.removals,
        /* inBulk= */ false,
        () -> {
          applied(draft, frame);
          if (!draft.removers.isEmpty()) {
            confirmedTicket = Math.max(confirmedTicket, draft.ticket);
            draft.removers.forEach(remover -> remover.accept(frame.position()));
          }
        });
    holdings.apply(draft.batches, draft.hasBulk, () -> applied(draft, frame));
  }

  private static long bytesOf(Change change) {
    return CHANGE_OVERHEAD_BYTES + change.textBytes();
  }

  private void applied(Draft draft, Frame frame) {
    if (--draft.partsToApply > 0) {
      return;
    }
    draft.applied = frame;
    for (Draft first = unfinished.peek();
        first != null && first.applied != null;
        first = unfinished.peek()) {
      unfinished.removeFirst();
      heap.release(first.bytes);
      removalBytes -= first.removalBytes;
      movedNanos = loop.nanos();
      end = first.applied.position();
      history.add(first.applied);
      first.waiters.forEach(Runnable::run);
      if (!first.applied.batches().isEmpty()) {
        onChanges.run();
      }
    }
  }
}
