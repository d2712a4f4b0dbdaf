package quillstone.checker.judge;

import org.jspecify.annotations.Nullable;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Write;
import quillstone.checker.history.Write.Kind;

/** A write, and what is known so far of its place among the writes of its key. */
final class Attempt {
  static final long NEVER = Long.MAX_VALUE;

  final Write write;
  final long sentAt;
  Outcome outcome = Outcome.PENDING;
  int status;
  long answeredAt = NEVER;
  long settledAt = NEVER;
  long supersededAt = NEVER;

  /** The promise that showing it after that breaks, if a narrower one than freshness applies. */
  @Nullable Promise supersededUnder;

  /** The promise that acknowledging it would break. */
  @Nullable Promise forbiddenBy;

  /** When an answer first came that only this write explains. */
  long shownAt = NEVER;

  Attempt(Write write, long sentAt) {
    this.write = write;
    this.sentAt = sentAt;
  }

  boolean is(Kind kind) {
    return write.kind() == kind;
  }

  boolean visibleFrom(long time) {
    return outcome != Outcome.REFUSED && supersededAt > time;
  }

  void supersede(long time, @Nullable Promise under) {
    if (time < supersededAt) {
      supersededAt = time;
      supersededUnder = under;
    }
  }

  /** Whether the promises put this write before {@code other}, should that one take effect. */
  boolean precedes(Attempt other) {
    if (is(Kind.TAKEDOWN) != other.is(Kind.TAKEDOWN)) {
      return other.is(Kind.TAKEDOWN);
    }
    long mine = write.external();
    long theirs = other.write.external();
    if (mine > 0 && theirs > 0 && mine != theirs) {
      return mine < theirs;
    }
    if (settledBefore(other)) {
      return true;
    }
    // Until it is settled, an external version may still beat a later plain write.
    boolean yields = mine == 0 || mine == theirs;
    boolean timedOutBefore = outcome == Outcome.TIMED_OUT && answeredAt < other.sentAt;
    return yields && (timedOutBefore || earlierInBulkThan(other));
  }

  boolean settledBefore(Attempt other) {
    return settledAt < other.sentAt
        || (outcome == Outcome.ACKNOWLEDGED && earlierInBulkThan(other));
  }

  boolean earlierInBulkThan(Attempt other) {
    return sentAt == other.sentAt && write.number() < other.write.number();
  }

  @Override
  public String toString() {
    return "%s %d%s: sent at %d, %s%s%s%s"
        .formatted(
            write.kind(),
            write.number(),
            write.external() > 0 ? " with version " + write.external() : "",
            sentAt,
            outcome,
            at(" (" + status + ")", answeredAt),
            at(", settled", settledAt),
            at(", superseded", supersededAt));
  }

  private static String at(String what, long time) {
    return time == NEVER ? "" : what + " at " + time;
  }
}
