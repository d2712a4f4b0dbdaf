package quillstone.runner;

import java.nio.file.Path;

/** How a job ended. */
record Outcome(Job job, Cost cost, Tally tally, Path log) {
  String name() {
    return job.name();
  }

  boolean failed() {
    return tally.failed() > 0;
  }

  @Override
  public String toString() {
    return "%-4s %-46s %4.0f s, %4.0f s of CPU: %s"
        .formatted(failed() ? "FAIL" : "ok", name(), cost.seconds(), cost.cpuSeconds(), tally);
  }
}
