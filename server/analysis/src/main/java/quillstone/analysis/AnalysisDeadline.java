package quillstone.analysis;

import java.util.function.Supplier;

/**
 * Stops the analysis that a thread does for a request, once nobody needs it. A replica's has none,
 * since what was acknowledged must be indexed however long that takes.
 */
public final class AnalysisDeadline {
  /** Work of some milliseconds is never stopped, and never reads the clock. */
  private static final long FREE_STEPS = 1 << 20;

  private static final ScopedValue<AnalysisDeadline> CURRENT = ScopedValue.newInstance();

  private final Runnable check;
  private long steps;

  private AnalysisDeadline(Runnable check) {
    this.check = check;
  }

  /** Does the work, whose analysis now and then runs the check. That stops it by throwing. */
  public static <T> T within(Runnable check, Supplier<T> work) {
    return ScopedValue.where(CURRENT, new AnalysisDeadline(check)).call(work::get);
  }

  /** Notes terms that any analyzer has given, since one that is built in has no budget. */
  public static void reportTerms(int terms) {
    report((long) WorkBudget.STEPS_PER_TERM * terms);
  }

  /** Notes so many more steps of a {@link WorkBudget}. */
  static void report(long steps) {
    if (CURRENT.isBound()) {
      AnalysisDeadline own = CURRENT.get();
      own.steps += steps;
      if (own.steps > FREE_STEPS) {
        own.check.run();
      }
    }
  }
}
