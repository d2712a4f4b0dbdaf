package quillstone.bench.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The rows of the fault table, and a timetable that drivers and hosts can keep with no messages.
 */
public final class FaultTable {
  /** Unless a rate is given, the rows run at this share of fault-free goodput. */
  public static final double LOAD = 0.6;

  private static final Duration LEAD_IN = Duration.ofSeconds(3);
  private static final Duration REST = Duration.ofSeconds(3);

  /** A row, and the percentage of its queries that must be complete in time. */
  public enum Row {
    NONE(30, 99.99),
    SLOW_SHARDS(20, 99.8, Fault.SLOW_SHARDS),
    PAUSES(60, 99.9, Fault.PAUSES),
    RACK(30, 99.5, Fault.RACK),
    RACK_AND_PAUSES(30, 98, Fault.RACK, Fault.PAUSES),
    LAG(42, 99.9, Fault.LAG),
    /** Its percentage is of goodput, not of what is offered. */
    OVERLOAD(40, 80, Fault.OVERLOAD),
    HUGE_QUERIES(20, 99.9, Fault.HUGE_QUERIES),
    SLOW_SHARDS_AND_PAUSES(180, 99.9, Fault.SLOW_SHARDS, Fault.PAUSES),
    STALLS_AND_CUTS(60, 99.9, Fault.STALLS_AND_CUTS),
    /** No row may follow it. */
    TWO_KILLED(60, 99.9, Fault.TWO_KILLED);

    /** Those that any cluster can be put through in a few minutes, and comes out of whole. */
    public static List<Row> standard() {
      return List.copyOf(EnumSet.range(NONE, HUGE_QUERIES));
    }

    private final int seconds;
    private final double mustPercent;

    @SuppressWarnings("ImmutableEnumChecker") // Never changed, and only copies leave.
    private final List<Fault> faults;

    Row(int seconds, double mustPercent, Fault... faults) {
      this.seconds = seconds;
      this.mustPercent = mustPercent;
      this.faults = List.of(faults);
    }

    public Duration length() {
      return Duration.ofSeconds(seconds);
    }

    public double mustPercent() {
      return mustPercent;
    }

    public Set<Fault> faults() {
      return faults.isEmpty() ? EnumSet.noneOf(Fault.class) : EnumSet.copyOf(faults);
    }
  }

  /**
   * A row's place in the timetable.
   *
   * @param startNanos when its lead-in starts
   * @param seed for its pauses
   */
  public record Slot(Row row, long startNanos, Duration leadIn, long seed) {
    public long measuredFromNanos() {
      return startNanos + leadIn.toNanos();
    }
  }

  private FaultTable() {}

  public static List<Slot> timetable(List<Row> rows, long startNanos, Duration warmUp, long seed) {
    var slots = new ArrayList<Slot>();
    long nextNanos = startNanos;
    for (Row row : rows) {
      Duration leadIn = slots.isEmpty() ? warmUp : LEAD_IN;
      slots.add(new Slot(row, nextNanos, leadIn, seed * 1_000_003 + slots.size()));
      nextNanos += leadIn.plus(row.length()).plus(REST).toNanos();
    }
    return slots;
  }
}
