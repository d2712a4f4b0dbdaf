package quillstone.http.server;

/** Events that have followed each other closely. Guarded by the {@link Door}'s lock. */
final class Spell {
  private final long gapNanos;
  private long count;
  private long firstNanos;
  private long lastNanos;

  /** An event this long after the last begins a new spell. */
  Spell(long gapNanos) {
    this.gapNanos = gapNanos;
  }

  void extend(long nowNanos) {
    if (!isOn(nowNanos)) {
      count = 0;
      firstNanos = nowNanos;
    }
    count++;
    lastNanos = nowNanos;
  }

  void end() {
    count = 0;
  }

  boolean isOn(long nowNanos) {
    return count > 0 && nowNanos - lastNanos < gapNanos;
  }

  /** Whether it is on, and has gone on for more than this time and this many events. */
  boolean hasOutlasted(long nanos, int events, long nowNanos) {
    return isOn(nowNanos) && lastNanos - firstNanos > nanos && count > events;
  }
}
