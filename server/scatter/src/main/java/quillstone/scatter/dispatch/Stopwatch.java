package quillstone.scatter.dispatch;

/** The time since something that may not have happened, on a clock that the caller reads. */
final class Stopwatch {
  private boolean running;
  private long startNanos;

  /** Does nothing if it is running. */
  void start(long nowNanos) {
    if (!running) {
      restart(nowNanos);
    }
  }

  void restart(long nowNanos) {
    running = true;
    startNanos = nowNanos;
  }

  void stop() {
    running = false;
  }

  boolean isRunning() {
    return running;
  }

  /** It is 0 unless it is running. */
  long nanos(long nowNanos) {
    return running ? nowNanos - startNanos : 0;
  }

  /** Whether it is running, and for less than so long. */
  boolean isUnder(long nanos, long nowNanos) {
    return running && nowNanos - startNanos < nanos;
  }
}
