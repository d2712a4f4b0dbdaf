package quillstone.replication.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.replication.ReplicationSettings;
import quillstone.replication.log.Frame;
import quillstone.replication.log.Knowledge;
import quillstone.replication.log.LogReader.Opened;
import quillstone.replication.log.LogWriter;

/**
 * Takes changes into the log and then into the index. All that arrives during one fsync shares the
 * next. Each frame has a <em>ticket</em>, and frames finish in the order of their tickets.
 */
public final class Intake {
  /** Encoding a frame holds up the loop, so a frame holds only a few batches. */
  private static final int BATCHES_PER_FRAME = 4;

  /** About what a change takes in memory, apart from its body. */
  private static final int CHANGE_OVERHEAD_BYTES = 200;

  /** A frame from its first change until it is searchable. */
  private static final class Draft {
    final long ticket;
    final List<Frame.Batch> batches = new ArrayList<>();
    final List<Runnable> waiters = new ArrayList<>();
    ShardSet rebuilt = ShardSet.EMPTY;
    boolean startsSegment;
    long bytes;
    @Nullable Frame applied;

    Draft(long ticket) {
      this.ticket = ticket;
    }
  }

  private final Loop loop;
  private final LogWriter log;
  private final Holdings holdings;
  private final History history;
  private final RecentChanges recent;
  private final long boot;
  private final long frameBytes;
  private final ArrayDeque<Draft> unwritten = new ArrayDeque<>();
  private final ArrayDeque<Draft> unfinished = new ArrayDeque<>();
  private Runnable onChanges = () -> {};
  private Knowledge loggedKnowledge = Knowledge.NONE;
  private LogPosition written;
  private LogPosition end;
  private boolean writing;
  private long lastTicket;
  private long durableTicket;
  private long heldBytes;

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
    this.end = opened.end();
    this.boot = boot;
    this.holdings = holdings;
    this.history = history;
    this.recent = new RecentChanges(settings.recentChanges());
    this.frameBytes = (long) BATCHES_PER_FRAME * settings.batchBytes();
  }

  /** Names the one listener, which runs whenever changes have become searchable. */
  public void watch(Runnable listener) {
    onChanges = listener;
  }

  /** The position up to which the log is both durable and searchable. */
  public LogPosition end() {
    return end;
  }

  /** The memory that unfinished changes take. */
  public long heldBytes() {
    return heldBytes;
  }

  /** Whether more is waiting than one frame holds. */
  public boolean hasBacklog() {
    return heldBytes > frameBytes;
  }

  /** Takes changes of the given shards, and returns the ticket that covers them all. */
  public long take(ShardSet shards, List<Change> changes) {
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
        draft.bytes += CHANGE_OVERHEAD_BYTES + change.body().length;
        heldBytes += CHANGE_OVERHEAD_BYTES + change.body().length;
      }
      ticket = Math.max(ticket, taken);
    }
    if (draft != null) {
      draft.batches.add(new Frame.Batch(shards, added));
    }
    return ticket;
  }

  /** The ticket that covers this version, if it was taken lately, and otherwise a negative. */
  public long ticketOf(Head head) {
    return recent.ticketOf(head.key(), head.version());
  }

  public long ticketOfAllTaken() {
    return lastTicket;
  }

  /** The ticket that covers everything that the index may already be showing. */
  public long ticketOfAllShown() {
    return durableTicket;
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
    if (unfinished.isEmpty() && !holdings.knowledge().equals(loggedKnowledge)) {
      recordKnowledge(() -> {});
    }
  }

  /** Does the same, and records that the log no longer explains what these shards hold. */
  public void recordRebuilt(ShardSet shards, Runnable then) {
    recent.clear();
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
    if (unwritten.isEmpty() || unwritten.getLast().bytes >= frameBytes) {
      var draft = new Draft(++lastTicket);
      unwritten.add(draft);
      unfinished.add(draft);
    }
    if (!writing) {
      writing = true;
      loop.execute(this::writeNext);
    }
    return unwritten.getLast();
  }

  private void writeNext() {
    Draft draft = unwritten.poll();
    if (draft == null) {
      writing = false;
      return;
    }
    if (draft.startsSegment) {
      log.roll();
    }
    Frame frame = seal(draft);
    log.write(
        frame,
        () -> {
          durableTicket = draft.ticket;
          holdings.apply(List.of(frame), () -> applied(draft, frame));
          writeNext();
        });
  }

  private Frame seal(Draft draft) {
    // Knowledge alone does not move the position, or peers would follow each other for ever.
    boolean moves = !draft.batches.isEmpty() || !draft.rebuilt.isEmpty() || written.boot() != boot;
    LogPosition previous = written;
    written = moves ? new LogPosition(boot, previous.offset() + 1) : previous;
    Knowledge knowledge = holdings.knowledge();
    boolean repeats = !log.atSegmentStart() && knowledge.equals(loggedKnowledge);
    loggedKnowledge = knowledge;
    return new Frame(previous, written, repeats ? null : knowledge, draft.rebuilt, draft.batches);
  }

  private void applied(Draft draft, Frame frame) {
    draft.applied = frame;
    for (Draft first = unfinished.peek();
        first != null && first.applied != null;
        first = unfinished.peek()) {
      unfinished.removeFirst();
      heldBytes -= first.bytes;
      end = first.applied.position();
      history.add(first.applied);
      first.waiters.forEach(Runnable::run);
      if (!first.batches.isEmpty()) {
        onChanges.run();
      }
    }
  }
}
