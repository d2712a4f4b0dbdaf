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
 * blame, unless one wait before it had taken half of the query's time.
 */
final class Shortfalls {
  private static final String STATISTICS = "statistics";
  private static final String RANKING = "ranking";

  private Shortfalls() {}

  /**
   * @param rounds in the order in which they began
   * @param timeline one that has ended
   */
  static Shortfall of(List<Round> rounds, ShardSet missing, Timeline timeline, long deadlineNanos) {
    long hadNanos = Math.max(0, deadlineNanos - timeline.arrivedNanos());
    long hadMillis = NANOSECONDS.toMillis(hadNanos);
    boolean ranked = false;
    for (Round round : rounds) {
      Gather gather = round.gather();
      if (gather.missing().intersects(missing)) {
        String name = nameOf(round.task(), ranked);
        String wait = longWait(name, rounds.getFirst(), timeline, hadNanos / 2);
        Holdup holdup = gather.holdup();
        if (wait != null || holdup == null) {
          return new Shortfall(name, wait != null ? wait : "never sent", List.of(), hadMillis);
        }
        String cause =
            holdup.cause()
                + (holdup.shards().containsAll(gather.missing()) ? "" : ", and further copysets")
                + (gather.lacksMarks() ? ", without the controllers" : "");
        return new Shortfall(name, cause, holdup.nodes(), hadMillis);
      }
      ranked |= round.task() instanceof Task.Rank;
    }
    return rounds.isEmpty()
        ? new Shortfall("none", "out of time before any round", List.of(), hadMillis)
        : new Shortfall("none", "results could not be used", List.of(), hadMillis);
  }

  private static String nameOf(Task task, boolean ranked) {
    return switch (task) {
      case Task.Rank _ -> ranked ? "second ranking" : RANKING;
      case Task.Read _ -> "text";
      default -> STATISTICS;
    };
  }

  private static @Nullable String longWait(
      String round, Round first, Timeline timeline, long longNanos) {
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
    if (round.equals(STATISTICS)) {
      return null;
    }
    if (timeline.nanos(Stage.SURVEY) > longNanos) {
      return "waited for statistics";
    }
    return timeline.nanos(Stage.PILOT) > longNanos ? "waited for the pilot" : null;
  }
}
