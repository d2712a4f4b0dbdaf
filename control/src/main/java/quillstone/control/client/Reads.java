package quillstone.control.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import quillstone.control.log.Position;
import quillstone.control.state.ClusterState;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;

/**
 * Linearizable reads: one message to each controller, and a {@link ReadQuorum} of answers. Reads
 * that begin together share a round, and the answer to a round also serves all earlier ones.
 */
public final class Reads {
  private record Pending(long round, ReadQuorum quorum, CompletableFuture<ClusterState> result) {}

  private final Loop loop;
  private final Link link;
  private final LocalCopy copy;
  private final long retryNanos;
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();

  /** The number of the round that is about to be sent, or 0 for none. */
  private long nextRound;

  private long lastRound;
  private boolean retryScheduled;

  public Reads(Loop loop, Link link, LocalCopy copy, long retryNanos) {
    this.loop = loop;
    this.link = link;
    this.copy = copy;
    this.retryNanos = retryNanos;
  }

  public void begin(CompletableFuture<ClusterState> result, long timeoutNanos) {
    var read = new Pending(queueRound(), new ReadQuorum(link.controllers().size()), result);
    pending.add(read);
    link.expire(result, timeoutNanos, () -> pending.remove(read));
  }

  public void answered(NodeId from, Reply.Reading reading) {
    int controller = link.controllers().indexOf(from);
    // A round above the last one sent is an earlier process's.
    if (controller < 0 || reading.round() > lastRound) {
      return;
    }
    if (reading.delta() != null) {
      copy.take(reading.delta());
    }
    if (Position.eraOf(reading.standing().term()) != copy.memory().position().era()) {
      return;
    }
    for (Pending read : pending) {
      if (read.round <= reading.round()) {
        read.quorum.add(controller, reading.standing());
      }
    }
  }

  public void finishThoseReached() {
    if (pending.isEmpty()) {
      return;
    }
    long index = copy.memory().position().index();
    var reached = new ArrayList<Pending>();
    pending.removeIf(read -> read.quorum.target() <= index && reached.add(read));
    reached.forEach(read -> read.result.complete(copy.state()));
  }

  private long queueRound() {
    if (nextRound == 0) {
      nextRound = link.nextNumber();
      loop.execute(this::sendRound);
    }
    return nextRound;
  }

  private void sendRound() {
    lastRound = nextRound;
    nextRound = 0;
    link.toAll(new Request.Read(lastRound, copy.memory().cluster(), copy.memory().position()));
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(retryNanos, this::retry);
    }
  }

  private void retry() {
    retryScheduled = false;
    if (!pending.isEmpty()) {
      queueRound();
    }
  }
}
