package quillstone.engine;

import java.util.concurrent.CompletableFuture;
import quillstone.model.runtime.DiskGate;

/** A disk that a test can stall. */
final class StallingGate implements DiskGate {
  private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<Void> blocked = new CompletableFuture<>();

  /** Returns a future that completes once a thread is held up. */
  CompletableFuture<Void> stall() {
    blocked = new CompletableFuture<>();
    resumed = new CompletableFuture<>();
    return blocked;
  }

  void resume() {
    resumed.complete(null);
  }

  @Override
  public void pass() {
    CompletableFuture<Void> stall = resumed;
    if (!stall.isDone()) {
      blocked.complete(null);
      stall.join();
    }
  }
}
