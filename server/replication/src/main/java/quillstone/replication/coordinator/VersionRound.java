package quillstone.replication.coordinator;

import static java.util.Comparator.naturalOrder;
import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.runtime.Loop;
import quillstone.replication.coordinator.Batcher.Batch;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Reply.Obstacle;
import quillstone.replication.message.Reply.VersionsRead;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Intent;

/**
 * Reads a batch's versions from a majority, and gives its writes a stamp.
 *
 * <p>The stamp's clock is above the clocks of one majority, and a majority raises its clocks to it
 * before anything is stored. So a write that starts later gets a higher stamp, even than one that
 * was given up on and is still on its way. Both majorities answer in one view, and any restart
 * begins a higher one, so a replica may forget its clocks.
 */
final class VersionRound {
  /** A write that has waited this share of its time for busy replicas is refused. */
  private static final double BUSY_UNTIL = 0.5;

  private final Quorums quorums;
  private final Batch<Operation> batch;
  private final List<Key> keys;
  private final Intent intent;
  private final long startNanos;
  private final Map<NodeId, VersionsRead> replies = new LinkedHashMap<>();
  private final Map<NodeId, Obstacle> obstacles = new TreeMap<>();

  /** The places in the batch of the operations that have not gone on to their next step. */
  private final List<Integer> waiting = new ArrayList<>();

  private final List<Exchange> exchanges = new ArrayList<>();
  private Loop.@Nullable Timer graceTimer;
  private long clock;
  private int raised;

  VersionRound(Quorums quorums, Batch<Operation> batch) {
    this.quorums = quorums;
    this.batch = batch;
    this.keys = batch.items().stream().map(Operation::key).toList();
    this.intent = batch.items().stream().map(Operation::intent).max(naturalOrder()).orElseThrow();
    this.startNanos = quorums.loop.nanos();
  }

  void start() {
    for (int i = 0; i < keys.size(); i++) {
      waiting.add(i);
      batch.items().get(i).beginVersionRound();
    }
    clock = intent == Intent.READ ? 0 : quorums.nextClock();
    ask(
        new Request.ReadVersions(intent, keys, clock),
        (from, reply) -> versionsRead(from, (VersionsRead) reply));
  }

  private void ask(Request request, BiConsumer<NodeId, Reply> onReply) {
    var listener =
        new Exchanges.Listener() {
          @Override
          public void onReply(NodeId from, Reply reply) {
            onReply.accept(from, reply);
          }

          @Override
          public void onDeclined(NodeId from, Obstacle obstacle) {
            declined(from, obstacle);
          }

          @Override
          public void onOverdue(NodeId node) {
            quorums.probes.suspect(node, batch.scope());
          }

          @Override
          public void onViewEnded() {
            waiting.forEach(i -> quorums.readVersions(batch.items().get(i)));
            end();
          }
        };
    exchanges.add(
        quorums.exchanges.open(
            batch.group().members(),
            batch.scope(),
            () -> waiting.stream().allMatch(i -> batch.items().get(i).isDone()) ? null : request,
            listener));
  }

  private void versionsRead(NodeId from, VersionsRead reply) {
    quorums.heardOf(reply.nodeClock());
    replies.put(from, reply);
    obstacles.remove(from);
    if (replies.size() == MAJORITY) {
      if (intent == Intent.READ || replies.values().stream().allMatch(r -> r.clock() < clock)) {
        raised = MAJORITY;
        proceed();
      } else {
        clock = quorums.nextClock();
        ask(new Request.Raise(keys, clock), (_, _) -> raisedOne());
      }
    } else if (raised >= MAJORITY) {
      settle();
    }
  }

  private void raisedOne() {
    if (++raised == MAJORITY) {
      proceed();
    }
  }

  private void declined(NodeId from, Obstacle obstacle) {
    obstacles.put(from, obstacle);
    long full = count(Obstacle.DISK_FULL);
    long working = replies.size() + count(Obstacle.INDEX_BEHIND);
    if (replies.size() >= MAJORITY || working + full + count(Obstacle.BUSY) < MAJORITY) {
      return;
    }
    for (int i : List.copyOf(waiting)) {
      Operation operation = batch.items().get(i);
      if (working >= MAJORITY) {
        operation.progressed();
      }
      operation.blockedBy(full > 0 ? Reason.DISK_FULL : Reason.OVERLOADED);
      if (operation.intent() != intent) {
        waiting.remove(Integer.valueOf(i));
        quorums.readVersions(operation);
      } else if (full >= MAJORITY || operation.deadline().hasSpent(BUSY_UNTIL)) {
        operation.giveUp();
      }
    }
  }

  private long count(Obstacle obstacle) {
    return obstacles.values().stream().filter(obstacle::equals).count();
  }

  /** Stores the writes that need nothing more. The rest hope that the third replica agrees. */
  private void proceed() {
    waiting.forEach(i -> batch.items().get(i).blockedBy(Reason.OVERLOADED));
    waiting.removeIf(
        i -> {
          Head read = greatest(i);
          boolean free = !batch.items().get(i).restsOn(read.version(), batch.group());
          if (free) {
            write(batch.items().get(i), read);
          }
          return free;
        });
    if (waiting.isEmpty() || replies.size() == REPLICAS) {
      settle();
    } else {
      var third = batch.group().seats().stream().filter(s -> !replies.containsKey(s.node()));
      graceTimer = quorums.grace.after(third.findFirst().orElseThrow(), startNanos, this::settle);
    }
  }

  private void settle() {
    var items = new ArrayList<ReadRepair.Item>();
    for (int i : waiting) {
      Operation operation = batch.items().get(i);
      Head read = greatest(i);
      List<NodeId> holders =
          replies.entrySet().stream()
              .filter(reply -> reply.getValue().heads().get(i).equals(read))
              .map(Map.Entry::getKey)
              .toList();
      boolean everywhere =
          holders.size() == replies.size()
              && replies.values().stream().allMatch(reply -> reply.isEverywhere(i));
      items.add(
          new ReadRepair.Item(
              operation, read, holders, everywhere, c -> conclude(operation, read, c)));
    }
    end();
    ReadRepair.start(quorums, batch.scope(), items);
  }

  private void conclude(Operation operation, Head read, Change settled) {
    if (intent == Intent.READ) {
      operation.finish(new Outcome.Found(settled));
    } else if (operation.repeats(read.version())) {
      operation.acknowledge(settled, false);
    } else {
      write(operation, read);
    }
  }

  private void write(Operation operation, Head read) {
    Outcome.Refused refusal = operation.refusal(read.version());
    if (refusal != null) {
      operation.progressed();
      operation.finish(refusal);
      return;
    }
    var stamp = Stamp.of(batch.scope().view(), clock, quorums.loop.random().nextLong());
    Change change = operation.change(read.version(), stamp, batch.group());
    if (change.version().isAbove(read.version())) {
      quorums.store(
          new StoreRound.Item(
              operation, change, true, () -> operation.acknowledge(change, read.live())));
    } else if (read.version().stamp().view() <= stamp.view()) {
      // Another write took its stamp later, and was stored before this one's look-up.
      quorums.heardOf(read.version().stamp().clock());
      quorums.readVersions(operation);
    } else {
      operation.finish(
          new Outcome.Refused(
              Reason.NO_MAJORITY,
              "[%s] was written in a later view than the controllers know of, so they have lost entries: only a takedown can replace it"
                  .formatted(read.key().id())));
    }
  }

  private Head greatest(int index) {
    Head greatest = Head.absent(keys.get(index));
    for (VersionsRead reply : replies.values()) {
      Head head = reply.heads().get(index);
      if (head.version().isAbove(greatest.version())) {
        greatest = head;
      }
    }
    return greatest;
  }

  private void end() {
    waiting.clear();
    exchanges.forEach(Exchange::close);
    if (graceTimer != null) {
      graceTimer.cancel();
    }
  }
}
