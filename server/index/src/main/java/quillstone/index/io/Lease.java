package quillstone.index.io;

/**
 * Keeps in memory every block that its holder has {@linkplain Section#check checked} since it was
 * taken. Owned by one thread at a time.
 */
public final class Lease implements AutoCloseable {
  private final Generations.Generation generation;
  private boolean running = true;
  private boolean closed;

  Lease(Generations.Generation generation) {
    this.generation = generation;
  }

  /** Whether the pool is waiting for what it keeps, so that its holder should let go. */
  public boolean isRecalled() {
    return generation.isRecalled();
  }

  /** Says that its holder reads nothing until it resumes. Meanwhile a recall ends it at once. */
  public void pause() {
    running = false;
    generation.pause();
  }

  /** False if it has been recalled. Its holder must then read nothing more, and close it. */
  public boolean resume() {
    running = true;
    generation.resume();
    return !isRecalled();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      generation.leave(running);
    }
  }
}
