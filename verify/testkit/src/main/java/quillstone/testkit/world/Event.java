package quillstone.testkit.world;

import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.Loop;

/** A task that waits for its turn. */
final class Event implements Loop.Timer, Comparable<Event> {
  /** Null for what happens outside every node, which nothing pauses. */
  final @Nullable SimLoop loop;

  /** Null once cancelled. */
  @Nullable Runnable task;

  long dueNanos;
  long sequence;

  Event(@Nullable SimLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  @Override
  public void cancel() {
    task = null;
  }

  @Override
  public int compareTo(Event other) {
    return dueNanos != other.dueNanos
        ? Long.compare(dueNanos, other.dueNanos)
        : Long.compare(sequence, other.sequence);
  }
}
