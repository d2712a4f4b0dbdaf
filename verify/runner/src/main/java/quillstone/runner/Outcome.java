package quillstone.runner;

import java.nio.file.Path;
import java.time.Duration;

/** How a job ended. */
record Outcome(String name, int cores, Duration time, Tally tally, Path log) {
  boolean failed() {
    return tally.failed() > 0;
  }

  @Override
  public String toString() {
    return "%-4s %-50s %4d s on %d cores: %s"
        .formatted(failed() ? "FAIL" : "ok", name, time.toSeconds(), cores, tally);
  }
}
