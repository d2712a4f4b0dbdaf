package quillstone.scatter.inquiry;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Where one query's time went. Not thread-safe. */
final class Timeline {
  /** What a query waits for, in order. Each counts only from the end of the one before. */
  enum Stage {
    /** Room in the window, and the next tick. */
    START,
    SURVEY,
    MARKS,
    PILOT,
    /** The first, with its hedges. */
    RANKING,
    /** Text, or a ranking after a floor that was too high. */
    LATER_ROUNDS;

    static final List<Stage> ALL = List.of(values());

    String tag() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final long[] nanos = new long[Stage.ALL.size()];
  private final long arrivedNanos;
  private Stage stage = Stage.START;
  private long sinceNanos;

  Timeline(long arrivedNanos) {
    this.arrivedNanos = arrivedNanos;
    sinceNanos = arrivedNanos;
  }

  long arrivedNanos() {
    return arrivedNanos;
  }

  /** Returns the time of all stages. */
  long end(long nowNanos) {
    enter(stage, nowNanos);
    return nowNanos - arrivedNanos;
  }

  @SuppressWarnings("EnumOrdinal") // A map would cost more than the rest of this class.
  void enter(Stage next, long nowNanos) {
    nanos[stage.ordinal()] += nowNanos - sinceNanos;
    stage = next;
    sinceNanos = nowNanos;
  }

  @SuppressWarnings("EnumOrdinal")
  long nanos(Stage of) {
    return nanos[of.ordinal()];
  }

  @Override
  public String toString() {
    var text = new StringJoiner(", ");
    for (Stage each : Stage.ALL) {
      long millis = NANOSECONDS.toMillis(nanos(each));
      if (millis > 0) {
        text.add(each.tag() + " " + millis);
      }
    }
    return text.toString();
  }
}
