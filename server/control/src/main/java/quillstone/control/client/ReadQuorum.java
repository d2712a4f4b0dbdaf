package quillstone.control.client;

import java.util.Arrays;
import quillstone.control.log.Standing;
import quillstone.control.log.Standing.Rank;

/**
 * The controllers' answers to one read, and the log index that they show to be recent enough.
 *
 * <p>Invariant: every entry committed before the read began is at or below {@link #target}. It
 * needs no clock, only that each answer was given after the read began, and it holds by either of
 * two arguments:
 *
 * <ul>
 *   <li>A majority committed the entry, and any majority of answers includes one of them, whose
 *       bound covers it. This needs no leader.
 *   <li>If a majority has seen no term above the leader's, no later leader has committed anything,
 *       so the leader's commit index covers it. This need not wait for entries still in flight.
 * </ul>
 */
final class ReadQuorum {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private Standing[] answers = {};
  private int majority;
  private long target = UNKNOWN;

  ReadQuorum(int controllers) {
    restart(controllers);
  }

  /** Forgets every answer. */
  void restart(int controllers) {
    target = UNKNOWN;
    answers = new Standing[controllers];
    Arrays.fill(answers, Standing.UNSURE);
    majority = controllers / 2 + 1;
  }

  void add(int controller, Standing standing) {
    answers[controller] = standing;
    for (Standing candidate : answers) {
      if (candidate.rank() != Rank.UNSURE && isEnough(candidate)) {
        target = Math.min(target, candidate.bound());
      }
    }
  }

  long target() {
    return target;
  }

  private boolean isEnough(Standing candidate) {
    int noFurther = 0;
    int noLater = 0;
    for (Standing answer : answers) {
      if (answer.rank() != Rank.UNSURE) {
        noFurther += answer.bound() <= candidate.bound() ? 1 : 0;
        noLater += answer.term() <= candidate.term() ? 1 : 0;
      }
    }
    return noFurther >= majority || (candidate.rank() == Rank.LEADER && noLater >= majority);
  }
}
