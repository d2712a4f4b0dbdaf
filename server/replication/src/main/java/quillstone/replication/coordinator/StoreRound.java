package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Seat;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;
import quillstone.replication.coordinator.Batcher.Batch;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;

/**
 * Settles a batch of changes in one view: all three replicas store them, or two do and the third is
 * marked. Only then may anyone be told, because from then on no replica can prove itself fresh
 * without them.
 */
final class StoreRound implements Exchanges.Listener {
  /** Later than this share of its time, refusing a write is kinder than risking an unknown. */
  private static final double SEND_BY = 0.75;

  /**
   * How long a live third replica gets for a removal that has overtaken puts. To clear a mark it
   * would have to index all those puts, and could answer no query until then.
   */
  private static final long OVERTAKING_GRACE_NANOS = MILLISECONDS.toNanos(100);

  /**
   * How long it gets for the puts of a large call, from its last word that it has them queued. So a
   * load leaves no live replica unable to answer queries, but for the {@link Laggards}.
   */
  private static final long BULK_GRACE_NANOS = 3 * Reply.Queued.EVERY_NANOS;

  /** How long it gets if only its word can show that a write of an ended view was never lost. */
  private static final long WITNESS_GRACE_NANOS = MILLISECONDS.toNanos(1000);

  /** None runs past this share of a write's time, since the mark may yet be needed. */
  private static final double LONG_GRACE_UNTIL = 0.5;

  /** Changes of different kinds never share a message. */
  enum Kind {
    REMOVALS,
    PUTS,
    BULK_PUTS
  }

  /**
   * What a change that may have rivals needs besides.
   *
   * @param view the only one in which it may be sent
   * @param needsConfirming whether its operation starts again unless a majority confirms it
   */
  record BallotTerms(long view, boolean needsConfirming) {
    private static final long ANY_VIEW = 0;

    /** A plain write relies on no promise, so it is simply sent again in a new view. */
    static final BallotTerms OF_PLAIN_WRITE = new BallotTerms(ANY_VIEW, true);
  }

  /**
   * A change to settle.
   *
   * @param own whether it is the operation's own write, and not a version that it read
   * @param mayBeUnnoted whether it is a version of which no majority may have noted the reading
   * @param confirmers a majority that confirmed it in a view which ended before it was settled, or
   *     none
   */
  record Item(
      Operation operation,
      Change change,
      boolean own,
      boolean mayBeUnnoted,
      @Nullable BallotTerms terms,
      Runnable onSettled,
      Set<NodeId> confirmers) {
    Item(
        Operation operation,
        Change change,
        boolean own,
        boolean mayBeUnnoted,
        @Nullable BallotTerms terms,
        Runnable onSettled) {
      this(operation, change, own, mayBeUnnoted, terms, onSettled, Set.of());
    }

    Item(
        Operation operation,
        Change change,
        boolean own,
        @Nullable BallotTerms terms,
        Runnable onSettled) {
      this(operation, change, own, /* mayBeUnnoted= */ false, terms, onSettled);
    }

    Item confirmedBy(Set<NodeId> nodes) {
      return nodes.size() < MAJORITY
          ? this
          : new Item(operation, change, own, mayBeUnnoted, terms, onSettled, nodes);
    }

    boolean mayBeSentIn(long view) {
      return terms == null || terms.view == view || terms.view == BallotTerms.ANY_VIEW;
    }

    boolean needsNewStamp() {
      return own
          && BallotTerms.OF_PLAIN_WRITE.equals(terms)
          && operation.isBehindCopy(change.version());
    }

    Kind kind() {
      if (change.action() != Action.PUT) {
        return Kind.REMOVALS;
      }
      return operation.isBulk() ? Kind.BULK_PUTS : Kind.PUTS;
    }
  }

  private final Quorums quorums;
  private final Kind kind;
  private final Batch<Item> batch;
  private final long startNanos;
  private final TreeMap<NodeId, LogPosition> stored = new TreeMap<>();

  private final Set<NodeId> working = new HashSet<>();
  private final Set<NodeId> full = new HashSet<>();
  private final Map<Stamp, Set<NodeId>> unconfirmedBy = new HashMap<>();
  private final Map<Stamp, Set<NodeId>> unbroken = new HashMap<>();
  private final Map<Stamp, Map<NodeId, Reply.Overtaken>> overtaken = new HashMap<>();
  private long longGraceNanos;
  private long majorityNanos;
  private @Nullable NodeId outrun;
  private Loop.@Nullable Timer graceTimer;
  private boolean marking;
  private boolean ended;

  StoreRound(Quorums quorums, Kind kind, Batch<Item> batch) {
    this.longGraceNanos = kind == Kind.BULK_PUTS ? BULK_GRACE_NANOS : 0;
    this.quorums = quorums;
    this.kind = kind;
    this.batch = batch;
    this.startNanos = quorums.loop.nanos();
  }

  void start() {
    for (Item item : batch.items()) {
      Operation operation = item.operation;
      if (item.own && item.change.version().epoch() < operation.epochIn(batch.group())) {
        // It would be acknowledged in the new epoch, and yet rank with the old one's writes.
        operation.giveUpForNewEpoch();
      } else if (item.own && !operation.isExposed() && operation.deadline().hasSpent(SEND_BY)) {
        operation.blockedBy(Reason.OVERLOADED);
        operation.giveUp();
      }
    }
    Group group = batch.group();
    outrun = isOfALoad() ? quorums.laggards.outrunIn(group) : null;
    var _ = quorums.exchanges.open(group.members(), outrun, batch.scope(), this::request, this);
  }

  private @Nullable Request request() {
    var changes = new ArrayList<Change>(batch.items().size());
    for (Item item : batch.items()) {
      // Nothing is sent for an operation that has been answered: a refusal must stay true.
      if (!item.operation.isDone()) {
        changes.add(item.change);
        item.operation.noteSent(item.change);
        if (item.own) {
          item.operation.expose();
        }
      }
    }
    return ended || changes.isEmpty() ? null : new Request.Store(changes, isOfALoad());
  }

  /** One long document is no load. At a load's priority it would hold up all writes behind it. */
  private boolean isOfALoad() {
    return kind == Kind.BULK_PUTS
        && batch.items().stream().anyMatch(item -> item.operation.documentCall().hasManyItems());
  }

  @Override
  public void onReply(NodeId from, Reply reply) {
    var confirmation = (Reply.Stored) reply;
    stored.put(from, confirmation.position());
    for (Stamp ballot : confirmation.unconfirmed()) {
      unconfirmedBy.computeIfAbsent(ballot, _ -> new HashSet<>()).add(from);
    }
    for (Stamp stamp : confirmation.unbroken()) {
      unbroken.computeIfAbsent(stamp, _ -> new HashSet<>()).add(from);
    }
    for (Reply.Overtaken report : confirmation.overtaken()) {
      overtaken.computeIfAbsent(report.stamp(), _ -> new TreeMap<>()).put(from, report);
    }
    if (confirmation.overtook()) {
      longGraceNanos = OVERTAKING_GRACE_NANOS;
    }
    heardFrom(from);
    if (stored.size() <= MAJORITY) {
      majorityNanos = quorums.loop.nanos() - startNanos;
    }
    notePace(from);
    if (stored.size() == REPLICAS) {
      if (marking && !ended) {
        quorums.grace.raced(from, /* markWon= */ false);
      }
      settled();
    } else if (stored.size() == MAJORITY) {
      awaitThird();
    }
  }

  @Override
  public void onQueued(NodeId from) {
    heardFrom(from);
    if (kind == Kind.BULK_PUTS && graceTimer != null && !marking && !ended) {
      graceTimer.cancel();
      notePace(from);
      awaitThird();
    }
  }

  private void notePace(NodeId node) {
    if (outrun == null && isOfALoad()) {
      quorums.laggards.note(node, batch.group(), quorums.loop.nanos() - startNanos, majorityNanos);
    }
  }

  @Override
  public void onDeclined(NodeId from, Reply.Obstacle obstacle) {
    if (obstacle == Reply.Obstacle.INDEX_BEHIND) {
      onQueued(from);
    } else if (obstacle == Reply.Obstacle.DISK_FULL) {
      full.add(from);
    }
  }

  @Override
  public void onOverdue(NodeId node) {
    quorums.probes.suspect(node, batch.scope());
    if (full.contains(node) && stored.size() < MAJORITY) {
      separateVersionsRead();
    }
  }

  /**
   * A full replica can confirm a version that it has, but not in a batch with one that it lacks. So
   * each version that was read starts again by itself, and the writes together.
   */
  private void separateVersionsRead() {
    List<Item> waiting = batch.items().stream().filter(item -> !item.operation.isDone()).toList();
    List<Item> writes = waiting.stream().filter(Item::own).toList();
    if (waiting.size() > 1 && writes.size() < waiting.size() && end()) {
      waiting.stream().filter(item -> !item.own).forEach(item -> startAgain(List.of(item)));
      startAgain(writes);
    }
  }

  private void startAgain(List<Item> items) {
    new StoreRound(quorums, kind, new Batch<>(batch.group(), batch.scope(), items)).start();
  }

  /** It takes fresh word from a majority to show progress: one replica can settle nothing. */
  private void heardFrom(NodeId node) {
    quorums.grace.keptUp(node);
    working.add(node);
    working.addAll(stored.keySet());
    if (working.size() >= MAJORITY) {
      working.clear();
      batch.items().forEach(item -> item.operation.progressed());
    }
  }

  private void awaitThird() {
    Seat third =
        batch.group().seats().stream()
            .filter(seat -> !stored.containsKey(seat.node()))
            .findFirst()
            .orElseThrow();
    if (third.node().equals(outrun)
        || (isOfALoad() && third.node().equals(quorums.laggards.outrunIn(batch.group())))) {
      mark(third.node());
      return;
    }
    long leastNanos =
        needsThirdsWord() ? Math.max(longGraceNanos, WITNESS_GRACE_NANOS) : longGraceNanos;
    for (Item item : batch.items()) {
      leastNanos = Math.min(leastNanos, item.operation.deadline().nanosUntil(LONG_GRACE_UNTIL));
    }
    graceTimer = quorums.grace.after(third, startNanos, leastNanos, () -> mark(third.node()));
  }

  private boolean needsThirdsWord() {
    if (unbroken.isEmpty()) {
      return false;
    }
    for (Item item : batch.items()) {
      Claimant claimant = item.own ? item.operation.claimant() : null;
      if (claimant != null
          && claimant.awaitsDenials()
          && unbrokenSince(item.change.version().stamp()).size() == MAJORITY - 1) {
        return true;
      }
    }
    return false;
  }

  /** Replies of the old view settle nothing: one may be from a disk that was since wiped. */
  @Override
  public void onViewEnded() {
    if (end()) {
      if (stored.size() >= MAJORITY) {
        batch.items().forEach(item -> tellClaimant(item, /* settled= */ false));
      }
      batch
          .items()
          .forEach(
              item -> quorums.store(item.confirmedBy(confirming(item.change.version().stamp()))));
    }
  }

  private void mark(NodeId missing) {
    marking = true;
    batch.items().forEach(item -> item.operation.awaitMajority(null));
    var first = stored.firstEntry();
    var second = stored.lastEntry();
    var mark =
        new Mark(
            batch.scope().shards(),
            missing,
            first.getKey(),
            first.getValue(),
            second.getKey(),
            second.getValue());
    quorums.marker.commit(
        new MarkInView(batch.scope().view(), mark),
        () -> !ended && !batch.items().stream().allMatch(item -> item.operation.isDone()),
        () -> {
          if (!ended) {
            quorums.grace.raced(missing, /* markWon= */ true);
          }
          settled();
        });
  }

  private void settled() {
    if (end()) {
      for (Item item : batch.items()) {
        Claimant claimant = tellClaimant(item, /* settled= */ true);
        boolean confirmed = !lacksConfirmation(item);
        if (claimant != null && claimant.goesOn(item, reportsOn(item), batch.scope().view())) {
          item.operation.setLastResort(confirmed ? item.onSettled : null);
        } else if (!confirmed) {
          item.operation.proposer(quorums).tryAgain();
        } else if (item.mayBeUnnoted && mayBeVoid(item)) {
          quorums.readVersions(item.operation);
        } else {
          finish(item);
        }
      }
    }
  }

  private @Nullable Claimant tellClaimant(Item item, boolean settled) {
    Claimant claimant = item.own ? item.operation.claimant() : null;
    if (claimant != null) {
      Stamp stamp = item.change.version().stamp();
      claimant.stored(
          remembering(stamp),
          unbrokenSince(stamp),
          overtaken.getOrDefault(stamp, Map.of()),
          settled);
    }
    return claimant;
  }

  /** A replica forgets claims only between views, and then confirms no stamp from before. */
  private Set<NodeId> remembering(Stamp stamp) {
    return stamp.view() == batch.scope().view() ? stored.keySet() : confirming(stamp);
  }

  private Set<NodeId> confirming(Stamp stamp) {
    var nodes = new HashSet<>(stored.keySet());
    nodes.removeAll(unconfirmedBy.getOrDefault(stamp, Set.of()));
    return nodes;
  }

  private Set<NodeId> unbrokenSince(Stamp stamp) {
    return unbroken.getOrDefault(stamp, Set.of());
  }

  private List<Reply.Overtaken> reportsOn(Item item) {
    Map<NodeId, Reply.Overtaken> reports = overtaken.get(item.change.version().stamp());
    return reports == null ? List.of() : List.copyOf(reports.values());
  }

  /**
   * Whether a version has been overtaken, so that its writer may store it afresh. To show it would
   * have it take effect twice. Replicas that are asked for it again note that something rests on
   * it.
   */
  private boolean mayBeVoid(Item item) {
    return item.change.version().stamp().view() == batch.scope().view()
        && stored.size() - reportsOn(item).size() < MAJORITY;
  }

  /**
   * A replica that has confirmed it shows it to every later ballot, though it may come to doubt
   * that. So a majority's word stands unless a seat has lost it since, and that seat and another
   * have promised a rival. One of any two unbroken replicas would have had to.
   */
  private boolean lacksConfirmation(Item item) {
    if (unconfirmedBy.isEmpty() || item.terms == null || !item.terms.needsConfirming) {
      return false;
    }
    Stamp stamp = item.change.version().stamp();
    Set<NodeId> confirming = confirming(stamp);
    long vouching =
        unbrokenSince(stamp).stream()
            .filter(node -> confirming.contains(node) || item.confirmers.contains(node))
            .count();
    return confirming.size() < MAJORITY && (item.confirmers.isEmpty() || vouching < MAJORITY);
  }

  private void finish(Item item) {
    // The change of an operation that has ended may never have been sent.
    if (item.own && !item.operation.isDone()) {
      quorums.notices.add(item.change, batch.group());
    }
    item.onSettled.run();
  }

  /** True the first time. The exchange stays open a little, to hear that the third is alive. */
  private boolean end() {
    if (graceTimer != null) {
      graceTimer.cancel();
    }
    boolean first = !ended;
    ended = true;
    return first;
  }
}
