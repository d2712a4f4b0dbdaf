package quillstone.replication;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import quillstone.model.document.Requester;

/** A client that waits until a test says otherwise. */
final class FakeRequester implements Requester {
  private final CompletableFuture<Void> hungUp = new CompletableFuture<>();

  Supplier<CompletableFuture<Boolean>> answer =
      () -> CompletableFuture.completedFuture(!hungUp.isDone());

  long stalledNanos;

  void hangUp() {
    hungUp.complete(null);
  }

  @Override
  public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
    this.stalledNanos = stalledNanos;
    return answer.get();
  }

  @Override
  public void onHangUp(Runnable listener) {
    var _ = hungUp.thenRun(listener);
  }
}
