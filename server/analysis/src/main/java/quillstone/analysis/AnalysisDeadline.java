package quillstone.analysis;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops the analysis that a thread does for a request, once nobody needs it. A replica's has none,
 * since what was acknowledged must be indexed however long that takes.
 */
public final class AnalysisDeadline {
  /** Work of some milliseconds is never stopped, and never reads the clock. */
  private static final long FREE_STEPS = 1 << 20;

  private static final ScopedValue<AnalysisDeadline> CURRENT = ScopedValue.newInstance();

  /** Bound while the thread is one that other requests wait for. */
  private static final ScopedValue<Boolean> HURRIED = ScopedValue.newInstance();

  private static final class NotQuickException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotQuickException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final Runnable check;
  private long steps;

  private AnalysisDeadline(Runnable check) {
    this.check = check;
  }

  /** Does the work, whose analysis now and then runs the check. That stops it by throwing. */
  public static <T> T within(Runnable check, Supplier<T> work) {
    return ScopedValue.where(CURRENT, new AnalysisDeadline(check)).call(work::get);
  }

  /**
   * The work's result, or null as soon as it proves to take more than some milliseconds. It must
   * change nothing, since another thread then does it again.
   */
  public static <T> @Nullable T ifQuick(Supplier<T> work) {
    try {
      return ScopedValue.where(HURRIED, true).call(work::get);
    } catch (NotQuickException _) {
      return null;
    }
  }

  /** Notes that what comes next may take long, whatever its steps. */
  static void reportSlowWork() {
    if (HURRIED.isBound()) {
      throw new NotQuickException();
    }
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
        reportSlowWork();
        own.check.run();
      }
    }
  }
}
