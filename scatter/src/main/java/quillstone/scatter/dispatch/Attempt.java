package quillstone.scatter.dispatch;

import quillstone.model.cluster.ShardSet;

/** One errand as its sender sees it. */
final class Attempt {
  /** Why an errand was sent. */
  enum Reason {
    FIRST,
    REROUTE,
    HEDGE
  }

  private final long id;
  private final Gather gather;
  private final Peer peer;
  private final Reason reason;
  private final long sentNanos;
  private ShardSet pending;
  private ShardSet declined = ShardSet.EMPTY;
  private long declinedNanos;
  private long answeredAfterNanos = -1;
  private int probes;
  private boolean lost;
  private boolean late;
  private boolean parked;

  Attempt(long id, Gather gather, Router.Leg leg, Reason reason, long sentNanos) {
    this.id = id;
    this.gather = gather;
    this.peer = leg.peer();
    this.pending = leg.shards();
    this.reason = reason;
    this.sentNanos = sentNanos;
  }

  long id() {
    return id;
  }

  Gather gather() {
    return gather;
  }

  Peer peer() {
    return peer;
  }

  boolean isFirst() {
    return reason == Reason.FIRST;
  }

  long ageNanos(long nowNanos) {
    return nowNanos - sentNanos;
  }

  /** The shards on which the peer has yet to report. Empty once the attempt is closed. */
  ShardSet pending() {
    return pending;
  }

  ShardSet declined() {
    return declined;
  }

  long sinceDeclineNanos(long nowNanos) {
    return nowNanos - declinedNanos;
  }

  boolean hasAnswered() {
    return answeredAfterNanos >= 0;
  }

  /** How long the latest answer took, or -1. */
  long answeredAfterNanos() {
    return answeredAfterNanos;
  }

  /** Once its peer has gone silent the errand may be lost. An answer is still welcome. */
  boolean isLost() {
    lost |= peer.health() == Peer.Health.SILENT;
    return lost;
  }

  /** Whether it may still be waiting its turn at a live peer. */
  boolean isQueued() {
    return !pending.isEmpty() && !isLost() && !peer.hasReached(id);
  }

  /** An old attempt that its peer has passed over is costly or slow, and no part of a backlog. */
  void parkIfPassedOver() {
    if (!parked && peer.hasReached(id)) {
      parked = true;
      peer.attemptParked();
    }
  }

  void markLost() {
    lost = true;
  }

  /** How often the peer has been asked whether it has the errand. */
  int probes() {
    return probes;
  }

  void probed() {
    probes++;
  }

  boolean isLate() {
    return late;
  }

  void markLate() {
    late = true;
  }

  void answered(ShardSet shards, long nowNanos) {
    pending = pending.minus(shards);
    answeredAfterNanos = ageNanos(nowNanos);
    peer.answered(id);
  }

  void declined(ShardSet shards, long nowNanos) {
    pending = pending.minus(shards);
    declined = declined.union(shards);
    declinedNanos = nowNanos;
    peer.declined(shards, nowNanos);
  }

  void close() {
    pending = ShardSet.EMPTY;
    peer.attemptClosed(parked);
  }
}
