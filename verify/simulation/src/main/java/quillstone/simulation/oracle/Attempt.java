package quillstone.simulation.oracle;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/** One write that a client sent, and what has become of it. Moments are the oracle's own count. */
final class Attempt {
  final Write write;
  final long started;
  private final int placeInRequest;
  private long ended = Long.MAX_VALUE;

  /** The first override since it began, and the first since it was answered. */
  private long overriddenAt = Long.MAX_VALUE;

  private long leftOutAt = Long.MAX_VALUE;
  Version floorAtStart;
  @Nullable Outcome outcome;

  /** Whether copies were left out while it was under way, so that it may outrank their numbers. */
  boolean ranWhileAwaitingCopies;

  /** Whether a write with a routing, this one included, was known to have been taken by then. */
  boolean routed;

  /** Whether it is a put whose change has been sent to a replica. */
  boolean sent;

  /** Known once it is acknowledged or, for a put, once any replica holds it. */
  @Nullable Version version;

  Attempt(Write write, long started, int placeInRequest, Version floorAtStart) {
    this.write = write;
    this.started = started;
    this.placeInRequest = placeInRequest;
    this.floorAtStart = floorAtStart;
  }

  void end(long moment, Outcome answer) {
    ended = moment;
    outcome = answer;
  }

  void overridden(long moment) {
    overriddenAt = Math.min(overriddenAt, moment);
    leftOutAt = ended < moment ? Math.min(leftOutAt, moment) : leftOutAt;
    floorAtStart = Version.NONE;
  }

  long ended() {
    return ended;
  }

  boolean refused() {
    return outcome instanceof Outcome.Refused;
  }

  boolean acknowledged() {
    return outcome instanceof Outcome.Written;
  }

  boolean precedesInRequest(Attempt other) {
    return started == other.started && placeInRequest < other.placeInRequest;
  }

  /** Whether the same request went on to overwrite this write before it became a version. */
  boolean isMergedInto(Attempt other) {
    return precedesInRequest(other)
        && write.action() != Action.TAKEDOWN
        && outcome instanceof Outcome.Written own
        && other.outcome instanceof Outcome.Written others
        && own.head().version().equals(others.head().version());
  }

  /** Deletes have no body to tell them by, so one may be the author of several changes. */
  boolean mayHaveMade(Change change) {
    long external = write.externalVersion();
    return !write.isKeeping()
        && !write.isChecking()
        && write.action() == change.action()
        && Arrays.equals(write.body(), change.body())
        && (external == 0 || external == change.version().external());
  }

  /** Whether this write, at its version, must stay below the other at that one's. */
  boolean mustStayBelow(Version own, Attempt other, Version otherVersion) {
    boolean earlier = precedesInRequest(other) || ended < other.started;
    if (write.restored() && other.write.isPlain()) {
      return true;
    }
    if (other.write.restored()) {
      // A backup's copy yields, even to a write that it did not see.
      return earlier && acknowledged();
    }
    if (leftOutAt < other.started && write.action() != Action.TAKEDOWN) {
      // It may have been left out, and then only its number can beat a write that names one.
      return other.write.isPlain() || own.external() <= otherVersion.external();
    }
    if (overriddenAt < other.ended) {
      return false;
    }
    return earlier && (acknowledged() || !outranks(other, otherVersion));
  }

  private boolean outranks(Attempt other, Version otherVersion) {
    if (write.action() == Action.TAKEDOWN) {
      return true;
    }
    // In a routed index no write that was given up on overrides a later one.
    return !other.routed
        && (write.externalVersion() > otherVersion.external()
            || (write.isPlain() && ranWhileAwaitingCopies && !other.write.isPlain()));
  }

  @Override
  public String toString() {
    return Describe.write(write) + (outcome == null ? " (unanswered)" : " (" + outcome + ")");
  }
}
