package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Position;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/**
 * Replaces a stopped leader as soon as somebody waits for it, where Raft's timers take 150 to 500
 * ms. A follower that doubts its leader pings it, and tells the others if it stays silent. Once a
 * majority has found that, the one with the longest log stands.
 *
 * <p>It only chooses the moment of an election, so no promise rests on it. Its loop owns it.
 */
final class LeaderWatch {
  /** A follower as it is now. */
  record View(NodeId leader, long term, Position end, List<NodeId> voters) {}

  /** The controller that it serves. No method may block. */
  interface Follower {
    /** Null unless it follows a leader, and may vote. */
    @Nullable View view();

    /** How long an election's durable writes would take. */
    long electionNanos();

    /** Starts an election, unless that leader's term is over. */
    void standAgainst(View view);
  }

  sealed interface Message {}

  @Tag(1)
  record Ping(long sentNanos) implements Message {}

  @Tag(2)
  record Pong(long sentNanos) implements Message {}

  /** The leader of this term has not answered the sender, whose log ends there. */
  @Tag(3)
  record Silent(long term, Position end) implements Message {}

  static final Protocol<Message> PROTOCOL =
      new Protocol<>(9, Protocol.Traffic.CONTROL, Codec.of(Message.class));

  /** Beyond the way there and back. Most collections of garbage are shorter. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(35);

  /** So that one lost message is no silence. */
  private static final int PINGS = 4;

  private static final long MEASURE_NANOS = SECONDS.toNanos(1);
  private static final int MEASURES = 3;

  /** A finding is as old as this when Raft's own timers take over. */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(RatisSettings.TIMEOUT_MILLIS);

  /** Pings may be stuck behind a large entry, which each new leader would have to send again. */
  private static final long BETWEEN_ELECTIONS_NANOS = SECONDS.toNanos(2);

  private record Finding(long term, Position end, long atNanos) {}

  private final Loop loop;
  private final NodeId self;
  private final Network.Port<Message> port;
  private final Follower follower;
  private final Map<NodeId, Finding> findings = new TreeMap<>();

  /** The latest of {@link #measured}. A leader of an earlier release gives none, and is spared. */
  private final ArrayDeque<Long> roundTrips = new ArrayDeque<>();

  private @Nullable NodeId measured;
  private Loop.@Nullable Timer probe;
  private long restsUntilNanos;

  LeaderWatch(Loop loop, Network network, Follower follower) {
    this.loop = loop;
    this.self = network.self();
    this.port = network.port(PROTOCOL);
    this.follower = follower;
    this.restsUntilNanos = loop.nanos();
    network.listen(PROTOCOL, loop, this::receive);
    loop.execute(this::measure);
  }

  /** A command has had to wait. Any thread may call it. */
  void doubt() {
    loop.execute(this::beginProbe);
  }

  private void measure() {
    View view = follower.view();
    if (view != null) {
      port.send(view.leader, new Ping(loop.nanos()));
    }
    loop.schedule(MEASURE_NANOS, this::measure);
  }

  private void beginProbe() {
    View view = probe == null ? follower.view() : null;
    if (view == null
        || !view.leader.equals(measured)
        || isFresh(findings.get(self), view)
        || loop.nanos() - restsUntilNanos < 0) {
      return;
    }
    // Where an election is slow, it is better to wait as long for a leader that may yet wake.
    long patienceNanos =
        Math.max(PATIENCE_NANOS, follower.electionNanos()) + 2 * Collections.min(roundTrips);
    if (patienceNanos < FRESH_NANOS) {
      ping(view, patienceNanos / PINGS, PINGS);
    }
  }

  /** It counts steps and not time, so that a stall of this process is no silence of the leader. */
  private void ping(View doubted, long stepNanos, int left) {
    probe = null;
    View view = follower.view();
    if (view == null || view.term != doubted.term) {
      return;
    }
    if (left > 0) {
      port.send(view.leader, new Ping(loop.nanos()));
      probe = loop.schedule(stepNanos, () -> ping(doubted, stepNanos, left - 1));
      return;
    }
    findings.put(self, new Finding(view.term, view.end, loop.nanos()));
    view.voters.stream()
        .filter(other -> !other.equals(self) && !other.equals(view.leader))
        .forEach(other -> port.send(other, new Silent(view.term, view.end)));
    decide();
  }

  private void receive(NodeId from, Message message) {
    switch (message) {
      case Ping(long sentNanos) -> port.send(from, new Pong(sentNanos));
      case Pong(long sentNanos) -> answered(from, loop.nanos() - sentNanos);
      case Silent(long term, Position end) -> {
        findings.put(from, new Finding(term, end, loop.nanos()));
        beginProbe();
        decide();
      }
    }
  }

  private void answered(NodeId from, long roundTripNanos) {
    View view = follower.view();
    if (view == null || !view.leader.equals(from) || roundTripNanos < 0) {
      return;
    }
    if (!from.equals(measured)) {
      measured = from;
      roundTrips.clear();
    }
    roundTrips.add(roundTripNanos);
    if (roundTrips.size() > MEASURES) {
      roundTrips.remove();
    }
    findings.remove(self);
    if (probe != null) {
      probe.cancel();
      probe = null;
    }
  }

  private void decide() {
    View view = follower.view();
    Finding own = findings.get(self);
    if (view == null || own == null || !isFresh(own, view)) {
      return;
    }
    findings.entrySet().removeIf(it -> !view.voters.contains(it.getKey()));
    findings.values().removeIf(finding -> !isFresh(finding, view));
    if (findings.size() > view.voters.size() / 2) {
      // Of equal logs the first name stands, so that all who heard the same choose the same.
      NodeId best =
          Collections.max(
                  findings.entrySet(),
                  Map.Entry.<NodeId, Finding>comparingByValue((a, b) -> a.end.compareTo(b.end))
                      .thenComparing(Map.Entry.comparingByKey(Collections.reverseOrder())))
              .getKey();
      findings.clear();
      restsUntilNanos = loop.nanos() + BETWEEN_ELECTIONS_NANOS;
      if (best.equals(self)) {
        follower.standAgainst(view);
      }
    }
  }

  private boolean isFresh(@Nullable Finding finding, View view) {
    return finding != null
        && finding.term == view.term
        && loop.nanos() - finding.atNanos < FRESH_NANOS;
  }
}
