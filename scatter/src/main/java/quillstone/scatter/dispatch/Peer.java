package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.cluster.ShardSet;
import quillstone.scatter.Tuning;

/**
 * What one dispatcher knows of one target: whether it is alive, how quick, and what it declines.
 */
final class Peer {
  /** How sure the dispatcher is that the peer is running. */
  enum Health {
    HEARD,
    /** Another node of its rack went silent, and this one has yet to answer a ping. */
    SUSPECT,
    SILENT
  }

  /** A peer that declines again as soon as it is tried is left alone twice as long each time. */
  private static final Tuning.Span DECLINE_MEMORY =
      new Tuning.Span(MILLISECONDS.toNanos(500), MILLISECONDS.toNanos(4_000));

  /** An old latency counts half after this long, so that a peer once slow is tried again. */
  private static final double LATENCY_HALF_LIFE_NANOS = MILLISECONDS.toNanos(300);

  /** Differences in latency well below this are noise. */
  private static final double LATENCY_GRAIN_NANOS = MILLISECONDS.toNanos(2);

  private final Layout.Source source;
  private final Outbox outbox;
  private Health health = Health.HEARD;
  private int warmthPercent = 100;
  private int openAttempts;
  private int parkedAttempts;
  private boolean owesReply;
  private long quietSinceNanos;
  private boolean pinged;
  private long pingedNanos;
  private long usedNanos;
  private long latestAnswered = -1;
  private double latencyNanos;
  private long latencyAtNanos;
  private ShardSet declined = ShardSet.EMPTY;
  private long declinedNanos;
  private long declineMemoryNanos;

  Peer(Layout.Source source, long nowNanos) {
    this.source = source;
    this.outbox = new Outbox(source.target());
    quietSinceNanos = nowNanos;
    usedNanos = nowNanos;
    latencyAtNanos = nowNanos;
  }

  Target target() {
    return source.target();
  }

  String rack() {
    return source.rack();
  }

  Outbox outbox() {
    return outbox;
  }

  Health health() {
    return health;
  }

  /** Whether nothing suggests that it has stopped. */
  boolean isHeard() {
    return health == Health.HEARD;
  }

  void setHealth(Health health) {
    this.health = health;
  }

  /** Whether the peer should be sending something. */
  boolean isAwaited() {
    return owesReply || openAttempts > 0;
  }

  /** Whether all that it owes is known to take long. */
  boolean owesOnlyParked() {
    return !owesReply && openAttempts == parkedAttempts;
  }

  /** How long it has sent nothing, not counting time before it was awaited. */
  long quietNanos(long nowNanos) {
    return nowNanos - quietSinceNanos;
  }

  boolean isPinged() {
    return pinged;
  }

  long sincePingNanos(long nowNanos) {
    return nowNanos - pingedNanos;
  }

  long unusedNanos(long nowNanos) {
    return nowNanos - usedNanos;
  }

  ShardSet declinedOfLate(long nowNanos) {
    return nowNanos - declinedNanos < declineMemoryNanos ? declined : ShardSet.EMPTY;
  }

  /**
   * The peer's claim to the next batch, in proportion to that of others. Open attempts count most,
   * because they are known at once. Latency comes late, but also shows what others have sent.
   */
  double weight(long nowNanos) {
    double delay = 1 + expectedNanos(nowNanos) / LATENCY_GRAIN_NANOS;
    double backlog = 1 + (openAttempts - parkedAttempts) * 100.0 / warmthPercent;
    return warmthPercent / (delay * delay * backlog * backlog * backlog * backlog);
  }

  /** How long its next answer is likely to take. */
  double expectedNanos(long nowNanos) {
    double remembered = latencyNanos / (1 + (nowNanos - latencyAtNanos) / LATENCY_HALF_LIFE_NANOS);
    return isAwaited() ? Math.max(remembered, (double) quietNanos(nowNanos)) : remembered;
  }

  /** Whether an errand sent now would probably take longer than this. */
  boolean isSlowerThan(long nanos, long nowNanos) {
    return !owesOnlyParked() && expectedNanos(nowNanos) > nanos;
  }

  void considered(long nowNanos) {
    usedNanos = nowNanos;
  }

  void attemptOpened(long nowNanos) {
    await(nowNanos);
    openAttempts++;
  }

  void attemptParked() {
    parkedAttempts++;
  }

  void attemptClosed(boolean parked) {
    openAttempts--;
    parkedAttempts -= parked ? 1 : 0;
  }

  void pingSent(long nowNanos) {
    await(nowNanos);
    pinged = true;
    pingedNanos = nowNanos;
  }

  void heard(int warmthPercent, long nowNanos) {
    this.warmthPercent = warmthPercent;
    health = Health.HEARD;
    owesReply = false;
    pinged = false;
    quietSinceNanos = nowNanos;
  }

  void answered(long errand) {
    latestAnswered = Math.max(latestAnswered, errand);
  }

  /** Whether the peer has answered this errand or a later one. Ids rise, and queues keep order. */
  boolean hasReached(long errand) {
    return latestAnswered >= errand;
  }

  void answeredIn(long nanos, long nowNanos) {
    boolean outdated = nowNanos - latencyAtNanos > LATENCY_HALF_LIFE_NANOS;
    latencyNanos += (nanos - latencyNanos) * (outdated ? 1 : 0.25);
    latencyAtNanos = nowNanos;
  }

  void declined(ShardSet shards, long nowNanos) {
    long sinceNanos = nowNanos - declinedNanos;
    boolean again = declined.intersects(shards) && sinceNanos < 2 * declineMemoryNanos;
    declined = declinedOfLate(nowNanos).union(shards);
    if (sinceNanos >= declineMemoryNanos || declineMemoryNanos == 0) {
      declineMemoryNanos = DECLINE_MEMORY.clamp(again ? 2.0 * declineMemoryNanos : 0);
    }
    declinedNanos = nowNanos;
  }

  private void await(long nowNanos) {
    if (!isAwaited()) {
      quietSinceNanos = nowNanos;
    }
    owesReply = true;
  }
}
