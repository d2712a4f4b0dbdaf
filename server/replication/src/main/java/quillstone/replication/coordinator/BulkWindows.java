package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;
import quillstone.replication.message.Request.Intent;

/**
 * Lets the writes of large calls go to the replicas a little at a time. The rest wait here, where
 * they delay nobody and can still be refused, so the queues of links, logs and indexes stay short.
 * A write holds its place until it is searchable, so documents that are costly to index go slower.
 * Owned by the loop.
 */
final class BulkWindows {
  /** A window of removals is this many times smaller, since single takedowns queue behind it. */
  private static final int PUTS_PER_REMOVAL = 4;

  /** A small part of the shortest deadline that progress extends. */
  private static final long EXTEND_EVERY_NANOS = MILLISECONDS.toNanos(50);

  /** Paced writes leave in bursts of this much of their time, so that they share messages. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(40);

  /**
   * Each three nodes have their own windows, so that a lost majority holds up no other shard.
   *
   * @param paced only the puts of bulks are, and not one large document by itself
   */
  private record Destination(List<NodeId> members, Intent intent, boolean paced) {}

  private final Loop loop;
  private final Placement placement;
  private final long windowBytes;
  private final LoadPacer pacer;
  private final Consumer<Operation> start;
  private final Map<Destination, Window> windows = new HashMap<>();

  BulkWindows(
      Loop loop,
      Placement placement,
      long windowBytes,
      LoadPacer pacer,
      Consumer<Operation> start) {
    this.loop = loop;
    this.placement = placement;
    this.windowBytes = windowBytes;
    this.pacer = pacer;
    this.start = start;
  }

  /** Starts the operation once its turn has come. */
  void enqueue(Operation operation) {
    int place = placement.indexOf(operation.key().shard());
    if (place < 0) {
      start.accept(operation); // Its collection is gone, so its first step ends it.
      return;
    }
    var group = placement.groups().list().get(place);
    boolean paced = operation.intent() == Intent.PUT && operation.documentCall().hasManyItems();
    windows
        .computeIfAbsent(new Destination(group.members(), operation.intent(), paced), Window::new)
        .enqueue(operation);
  }

  /** The operations under way to one destination, and those that wait. Calls take turns. */
  final class Window {
    private final Destination destination;
    private final long limitBytes;
    private final SequencedMap<DocumentCall, Queue<Operation>> waiting = new LinkedHashMap<>();
    private final SequencedSet<Operation> started = new LinkedHashSet<>();
    private long startedBytes;
    private long extendedNanos = loop.nanos();
    private long nextStartNanos = loop.nanos() - BURST_NANOS;
    private boolean resting;

    private Window(Destination destination) {
      this.destination = destination;
      this.limitBytes = windowBytes / (destination.intent == Intent.PUT ? 1 : PUTS_PER_REMOVAL);
    }

    /** The replicas are getting on with an operation, and so with those behind it. */
    void progressed() {
      if (loop.nanos() - extendedNanos >= EXTEND_EVERY_NANOS) {
        extendedNanos = loop.nanos();
        waiting.keySet().forEach(documentCall -> documentCall.deadline().extend());
      }
    }

    /** What holds up the operations that wait. */
    Reason obstacle() {
      return started.isEmpty() || started.getFirst().isExposed()
          ? Reason.OVERLOADED
          : started.getFirst().obstacle();
    }

    void ended(Operation operation) {
      if (started.remove(operation)) {
        startedBytes -= operation.heldBytes();
      } else {
        // An operation ends before its turn only when its whole call is given up.
        waiting.remove(operation.documentCall());
      }
      startWhatFits();
    }

    private void enqueue(Operation operation) {
      operation.enter(this);
      waiting.computeIfAbsent(operation.documentCall(), _ -> new ArrayDeque<>()).add(operation);
      startWhatFits();
    }

    private void startWhatFits() {
      while (!resting && !waiting.isEmpty() && (started.isEmpty() || startedBytes < limitBytes)) {
        long nowNanos = loop.nanos();
        if (nextStartNanos - nowNanos > 0) {
          rest(nextStartNanos - nowNanos + BURST_NANOS);
          return;
        }
        var turn = waiting.pollFirstEntry();
        Operation next = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
          waiting.put(turn.getKey(), turn.getValue());
        }
        started.add(next);
        startedBytes += next.heldBytes();
        if (destination.paced) {
          nextStartNanos =
              Math.max(nextStartNanos, nowNanos - BURST_NANOS)
                  + pacer.nanosFor(next.heldBytes(), nowNanos);
        }
        start.accept(next);
      }
      if (started.isEmpty() && waiting.isEmpty()) {
        windows.remove(destination, this);
      }
    }

    private void rest(long nanos) {
      resting = true;
      pacer.noteHeldBack();
      loop.schedule(
          nanos,
          () -> {
            resting = false;
            startWhatFits();
          });
    }
  }
}
