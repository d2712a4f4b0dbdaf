package quillstone.control.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.Controllers.MarksRead;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.state.ClusterState;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.control.wire.UnappliedMarks;
import quillstone.model.cluster.NodeId;
import quillstone.model.freshness.Mark;
import quillstone.model.runtime.Loop;

/**
 * Linearizable reads: one message to each controller, and a {@link ReadQuorum} of answers. Reads
 * that begin together share a round, and the answer to a round also serves all earlier ones. So a
 * controller that owes several answers is spared the rounds in between, and reads cost a slow one
 * no more than it can answer.
 *
 * <p>Invariant: a read ends only with a majority of the voters of the very state that it gives. If
 * a later entry was committed, so was the one just after that state, by a majority that meets
 * theirs ({@link quillstone.control.state.ControllerSet}). So a node that knows only former
 * controllers is told of more, or gets no answer.
 */
public final class Reads {
  /** One read. It has a set for unapplied marks if those may stand in for their entries. */
  private record Pending(
      long round, ReadQuorum quorum, @Nullable Set<Mark> unapplied, Consumer<ClusterState> finish) {
    void add(int controller, Reply.Reading reading) {
      Standing standing = reading.standing();
      UnappliedMarks tail = reading.unapplied();
      if (unapplied != null && tail != null) {
        unapplied.addAll(tail.marks());
        standing = new Standing(standing.rank(), standing.term(), tail.afterIndex());
      }
      quorum.add(controller, standing);
    }
  }

  /** At 300 reads a second, this holds none back while a controller answers within 10 ms. */
  private static final int MAX_UNANSWERED = 3;

  /** The rounds that one controller has been sent and has not answered, oldest first. */
  private final class Asked {
    private final NodeId controller;
    private final ArrayDeque<Long> rounds = new ArrayDeque<>();
    private long latestRound;
    private long latestNanos;

    Asked(NodeId controller) {
      this.controller = controller;
    }

    void answered(long round) {
      rounds.removeIf(sent -> sent <= round);
    }

    void sendLastRoundIfDue() {
      // What it owes may have been lost, so it is still asked now and then.
      if (rounds.size() == MAX_UNANSWERED && loop.nanos() - latestNanos >= probeNanos) {
        rounds.remove();
      }
      if (rounds.size() < MAX_UNANSWERED && latestRound != lastRound) {
        rounds.add(lastRound);
        latestRound = lastRound;
        latestNanos = loop.nanos();
        link.to(
            controller,
            new Request.Read(lastRound, copy.memory().cluster(), copy.memory().position()));
      }
    }
  }

  private final Loop loop;
  private final Link link;
  private final LocalCopy copy;
  private final long probeNanos;
  private final Backoff backoff;
  private List<NodeId> voters = List.of();
  private List<Asked> asked = List.of();
  private final ArrayDeque<Pending> pending = new ArrayDeque<>();

  /** The number of the round that is about to be sent, or 0 for none. */
  private long nextRound;

  private long lastRound;

  public Reads(Loop loop, Link link, LocalCopy copy, ControlSettings settings) {
    this.loop = loop;
    this.link = link;
    this.copy = copy;
    this.probeNanos = settings.retryNanos();
    this.backoff = new Backoff(loop, settings.retryNanos() / 4, settings.longestRetryNanos());
  }

  /** Answers that were counted among other voters prove nothing, so those reads begin again. */
  private void followVoters() {
    if (voters.equals(link.controllers())) {
      return;
    }
    voters = link.controllers();
    asked = voters.stream().map(Asked::new).toList();
    if (!pending.isEmpty()) {
      pending.forEach(read -> read.quorum.restart(voters.size()));
      queueRound();
    }
  }

  public void begin(CompletableFuture<ClusterState> result, long timeoutNanos) {
    begin(null, result::complete, result, timeoutNanos);
  }

  public void beginOfMarks(CompletableFuture<MarksRead> result, long timeoutNanos) {
    var unapplied = new LinkedHashSet<Mark>();
    begin(
        unapplied,
        state -> result.complete(new MarksRead(state, List.copyOf(unapplied))),
        result,
        timeoutNanos);
  }

  private void begin(
      @Nullable Set<Mark> unapplied,
      Consumer<ClusterState> finish,
      CompletableFuture<?> result,
      long timeoutNanos) {
    followVoters();
    var read = new Pending(queueRound(), new ReadQuorum(voters.size()), unapplied, finish);
    pending.add(read);
    link.expire(result, timeoutNanos, () -> pending.remove(read));
  }

  public void answered(NodeId from, Reply.Reading reading) {
    // A round above the last one sent is an earlier process's.
    if (reading.round() > lastRound) {
      return;
    }
    if (reading.delta() != null) {
      copy.take(reading.delta());
    }
    followVoters();
    int controller = voters.indexOf(from);
    if (controller < 0) {
      return;
    }
    asked.get(controller).answered(reading.round());
    if (!pending.isEmpty()) {
      asked.get(controller).sendLastRoundIfDue();
    }
    if (Position.eraOf(reading.standing().term()) != copy.memory().position().era()) {
      return;
    }
    for (Pending read : pending) {
      if (read.round <= reading.round()) {
        read.add(controller, reading);
      }
    }
  }

  public void finishThoseReached() {
    if (pending.isEmpty()) {
      return;
    }
    followVoters();
    long index = copy.memory().position().index();
    var reached = new ArrayList<Pending>();
    pending.removeIf(read -> read.quorum.target() <= index && reached.add(read));
    if (!reached.isEmpty()) {
      backoff.answered();
    }
    reached.forEach(read -> read.finish.accept(copy.state()));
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
    asked.forEach(Asked::sendLastRoundIfDue);
    long round = lastRound;
    backoff.retryIf(() -> round == lastRound && !pending.isEmpty(), this::queueRound);
  }
}
