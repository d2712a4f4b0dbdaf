package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Shortfall;
import quillstone.model.search.Task;
import quillstone.scatter.dispatch.Gather;
import quillstone.scatter.inquiry.Timeline.Stage;
import quillstone.scatter.message.Holdup;

/**
 * Says why a query's answer is partial. The first round that lacked one of the missing shards is to
 * blame. But if some replica might have answered that round, an earlier round or wait that had
 * taken half of the query's time is.
 */
final class Shortfalls {
  private Shortfalls() {}

  /**
   * @param rounds in the order in which they began
   * @param timeline one that has ended
   */
  static Shortfall of(List<Round> rounds, ShardSet missing, Timeline timeline, long deadlineNanos) {
    long hadNanos = Math.max(0, deadlineNanos - timeline.arrivedNanos());
    long hadMillis = NANOSECONDS.toMillis(hadNanos);
    boolean ranked = false;
    Shortfall late = null;
    for (Round round : rounds) {
      Gather gather = round.gather();
      String name = nameOf(round.task(), ranked);
      if (gather.missing().intersects(missing)) {
        Holdup holdup = gather.holdup();
        String wait = longWait(rounds.getFirst(), timeline, hadNanos / 2);
        if (holdup != null && (holdup.isDecisive() || (wait == null && late == null))) {
          boolean alone = holdup.shards().containsAll(gather.missing());
          String cause = causeOf(holdup, gather) + (alone ? "" : ", and further copysets");
          return new Shortfall(name, cause, holdup.nodes(), hadMillis);
        }
        return wait == null && late != null
            ? late
            : new Shortfall(name, wait != null ? wait : "never sent", List.of(), hadMillis);
      }
      Holdup passed = round.lateHoldup();
      if (late == null && passed != null) {
        late = new Shortfall("late " + name, causeOf(passed, gather), passed.nodes(), hadMillis);
      }
      ranked |= round.task() instanceof Task.Rank;
    }
    return rounds.isEmpty()
        ? new Shortfall("none", "out of time before any round", List.of(), hadMillis)
        : new Shortfall("none", "results could not be used", List.of(), hadMillis);
  }

  private static String causeOf(Holdup holdup, Gather gather) {
    return holdup.cause() + (gather.lacksMarks() ? ", without the controllers" : "");
  }

  private static String nameOf(Task task, boolean ranked) {
    return switch (task) {
      case Task.Rank _ -> ranked ? "second ranking" : "ranking";
      case Task.Read _ -> "text";
      default -> "statistics";
    };
  }

  private static @Nullable String longWait(Round first, Timeline timeline, long longNanos) {
    long startNanos = timeline.nanos(Stage.START);
    // A survey waits for the marks within its own stage.
    long beforeSurveyNanos =
        first.task() instanceof Task.Measure
            ? first.gather().startNanos() - timeline.arrivedNanos() - startNanos
            : 0;
    if (startNanos > longNanos) {
      return "waited to start";
    }
    if (timeline.nanos(Stage.MARKS) + beforeSurveyNanos > longNanos * 3 / 4) {
      return "waited for the controllers"; // That wait is given up at about half of the time.
    }
    return timeline.nanos(Stage.PILOT) > longNanos ? "waited for the pilot" : null;
  }
}
