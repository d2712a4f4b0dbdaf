package quillstone.runner;

import java.util.Collection;

/** Decides whether one more job may share the machine's cores with those that run. */
record Capacity(double cores, long megabytes) {
  /** A cluster's nodes are not busy before its test's JVM and its command have started. */
  private static final int STARTING_SECONDS = 3;

  /**
   * A job that runs.
   *
   * @param load the cores that it has kept busy of late
   */
  record Running(Job job, double seconds, double load) {
    double loadToCome() {
      return seconds < STARTING_SECONDS ? Math.max(load, job.needs().cores()) : load;
    }
  }

  Capacity less(double stolenCores) {
    return new Capacity(cores - stolenCores, megabytes);
  }

  /**
   * All the cores that it needs must be idle now, and be expected to stay so: a job that waits at
   * the moment will work again. So on two cores the jobs run one at a time.
   */
  boolean hasRoomFor(Job next, Collection<Running> running) {
    double now = running.stream().mapToDouble(Running::loadToCome).sum();
    double usual = running.stream().mapToDouble(other -> other.job().cost().load()).sum();
    long held = running.stream().mapToLong(other -> other.job().cost().megabytes()).sum();
    return running.isEmpty()
        || (Math.max(now, usual) + next.needs().cores() <= cores
            && held + next.cost().megabytes() <= megabytes);
  }
}
