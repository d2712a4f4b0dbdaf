package quillstone.simulation.oracle;

import java.util.List;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;

/**
 * Counts one id's documents as a client would: one up for each put that says it created, and one
 * down for each delete that says it deleted. A write whose answer is not known may have done so.
 */
record ExistenceCount(int least, int most) {
  /** Of the answers that were given by that moment. */
  static ExistenceCount by(long moment, List<Attempt> attempts) {
    int least = 0;
    int most = 0;
    for (Attempt attempt : attempts) {
      if (attempt.refused() || attempt.write.isKeeping() || attempt.write.isChecking()) {
        continue;
      }
      int step = attempt.write.action() == Action.PUT ? 1 : -1;
      if (attempt.ended() <= moment && isExact(attempt, attempts)) {
        least += saysItChanged(attempt) ? step : 0;
        most += saysItChanged(attempt) ? step : 0;
      } else {
        least += Math.min(step, 0);
        most += Math.max(step, 0);
      }
    }
    return new ExistenceCount(least, most);
  }

  /**
   * One that is in doubt, or learns only that it has been replaced, claims no change, though it may
   * have made one.
   */
  private static boolean isExact(Attempt attempt, List<Attempt> attempts) {
    if (!(attempt.outcome instanceof Outcome.Written own)
        || attempt.write.restored()
        || own.inDoubt()) {
      return false;
    }
    boolean alone =
        attempts.stream().noneMatch(it -> it.isMergedInto(attempt) || attempt.isMergedInto(it));
    return !own.overwritten()
        || (alone && saysItChanged(attempt))
        || attempts.stream()
            .anyMatch(
                last ->
                    attempt.isMergedInto(last)
                        && last.outcome instanceof Outcome.Written its
                        && !its.overwritten());
  }

  private static boolean saysItChanged(Attempt attempt) {
    return attempt.outcome instanceof Outcome.Written written
        && written.wasLive() != (attempt.write.action() == Action.PUT);
  }

  boolean allows(boolean live) {
    int documents = live ? 1 : 0;
    return least <= documents && documents <= most;
  }
}
