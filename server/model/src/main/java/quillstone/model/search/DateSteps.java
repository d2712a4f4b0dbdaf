package quillstone.model.search;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.concurrent.TimeUnit;

/** Buckets of dates, each named by its first millisecond. */
final class DateSteps {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private DateSteps() {}

  /** Each starts at the first moment of a local day. */
  record Calendar(Facet.Unit unit, ZoneId zone) implements HistogramSteps {
    @Override
    public long bucketOf(long millis) {
      LocalDate first = firstDay(millis);
      // A clock that is put back across midnight does not go back to the bucket before.
      boolean isPast = !(zone instanceof ZoneOffset) && startOf(following(first)) <= millis;
      return startOf(isPast ? following(first) : first);
    }

    @Override
    public long next(long key) {
      return startOf(following(firstDay(key)));
    }

    private LocalDate firstDay(long millis) {
      ZoneOffset offset =
          zone instanceof ZoneOffset fixed
              ? fixed
              : zone.getRules().getOffset(Instant.ofEpochMilli(millis));
      LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(millis + millisOf(offset), DAY_MILLIS));
      return switch (unit) {
        case DAY -> day;
        case WEEK -> day.with(DayOfWeek.MONDAY);
        case MONTH -> day.withDayOfMonth(1);
        case QUARTER -> LocalDate.of(day.getYear(), day.getMonth().firstMonthOfQuarter(), 1);
        case YEAR -> day.withDayOfYear(1);
      };
    }

    private LocalDate following(LocalDate first) {
      return switch (unit) {
        case DAY -> first.plusDays(1);
        case WEEK -> first.plusWeeks(1);
        case MONTH -> first.plusMonths(1);
        case QUARTER -> first.plusMonths(3);
        case YEAR -> first.plusYears(1);
      };
    }

    private long startOf(LocalDate day) {
      return zone instanceof ZoneOffset fixed
          ? day.toEpochDay() * DAY_MILLIS - millisOf(fixed)
          : TimeUnit.SECONDS.toMillis(day.atStartOfDay(zone).toEpochSecond());
    }
  }

  /** Each starts when the local clock shows a multiple of the interval, or jumps past one. */
  record Fixed(long intervalMillis, ZoneRules rules) implements HistogramSteps {
    @Override
    public long bucketOf(long millis) {
      for (long at = millis; ; ) {
        Instant moment = Instant.ofEpochMilli(at);
        long start = at - Math.floorMod(at + millisOf(rules.getOffset(moment)), intervalMillis);
        ZoneOffsetTransition change =
            rules.isFixedOffset() ? null : rules.previousTransition(moment.plusMillis(1));
        long changeMillis = change == null ? Long.MIN_VALUE : change.getInstant().toEpochMilli();
        if (change == null || changeMillis <= start) {
          return start;
        }
        if (changeMillis - start <= change.getDuration().toMillis()) {
          return changeMillis;
        }
        // No change of the clocks moves a start by two days, so those in between need no look.
        at = Math.min(changeMillis - 1, start + 2 * DAY_MILLIS);
      }
    }

    @Override
    public long next(long key) {
      long later = key + intervalMillis;
      while (bucketOf(later) <= key && later > key) {
        later += intervalMillis;
      }
      long start = bucketOf(later);
      for (long before = bucketOf(start - 1);
          before > key && before < start;
          before = bucketOf(start - 1)) {
        start = before;
      }
      return start;
    }
  }

  record Shifted(HistogramSteps steps, long offsetMillis) implements HistogramSteps {
    @Override
    public long bucketOf(long millis) {
      return steps.bucketOf(millis - offsetMillis) + offsetMillis;
    }

    @Override
    public long next(long key) {
      return steps.next(key - offsetMillis) + offsetMillis;
    }
  }

  record OfNanos(HistogramSteps steps) implements HistogramSteps {
    @Override
    public long bucketOf(long nanos) {
      return steps.bucketOf(TimeUnit.NANOSECONDS.toMillis(nanos));
    }

    @Override
    public long next(long key) {
      return steps.next(key);
    }
  }

  private static long millisOf(ZoneOffset offset) {
    return TimeUnit.SECONDS.toMillis(offset.getTotalSeconds());
  }
}
