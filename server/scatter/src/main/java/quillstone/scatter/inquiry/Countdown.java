package quillstone.scatter.inquiry;

/** Counts things that are under way. Not thread-safe. */
final class Countdown {
  private int left;
  private Runnable onZero = () -> {};

  /** Returns what to run, once, when the thing has ended. */
  Runnable add() {
    left++;
    return () -> {
      if (--left == 0) {
        onZero.run();
      }
    };
  }

  /** Runs the action whenever the last one ends. */
  void onZero(Runnable action) {
    onZero = action;
  }
}
