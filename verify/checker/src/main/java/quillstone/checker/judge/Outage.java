package quillstone.checker.judge;

import java.util.BitSet;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.history.Promise;

/** Judges the requests that begin and end within one phase, if shards lack a majority in it. */
final class Outage {
  private final BitSet withoutMajority = new BitSet();
  private final int shards;
  private final Violations violations;
  private boolean searched;
  private boolean othersAnswered;

  Outage(Phase phase, int shards, Violations violations) {
    phase.withoutMajority().forEach(withoutMajority::set);
    this.shards = shards;
    this.violations = violations;
  }

  /** Returns whether the write went to a shard without a majority. */
  boolean written(Register register, Attempt attempt) {
    if (register.shard == Register.UNKNOWN_SHARD || !withoutMajority.get(register.shard)) {
      return false;
    }
    if (attempt.outcome == Outcome.ACKNOWLEDGED || attempt.outcome == Outcome.TIMED_OUT) {
      register.violated(
          Promise.NO_MAJORITY_REFUSES, "write " + attempt.write.number() + " was not refused");
    }
    return true;
  }

  void searched(BitSet covered) {
    searched = true;
    othersAnswered =
        othersAnswered || covered.stream().anyMatch(shard -> !withoutMajority.get(shard));
  }

  void end() {
    int down = withoutMajority.cardinality();
    if (down > 0 && down < shards && searched && !othersAnswered) {
      violations.add(Promise.OTHERS_ANSWER, () -> "no search covered a shard with a majority");
    }
  }
}
