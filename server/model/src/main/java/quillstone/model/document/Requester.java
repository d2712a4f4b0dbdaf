package quillstone.model.document;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * Whoever waits for the outcome of some writes. A client that gives up may send them again
 * elsewhere and go on to later ones, so the first try must not take effect after that. Any thread
 * may call it.
 */
public interface Requester {
  /**
   * Ends the reason of every refusal for a requester that may have gone. The error's type is that
   * of an overload, so the Java client goes by these words, with nodes of any release.
   */
  String MAY_HAVE_GONE = "waited for so long that its client may have given up: send it again";

  /** A caller inside the node, which takes whatever outcome comes. */
  Requester INSIDE =
      new Requester() {
        @Override
        public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
          return CompletableFuture.completedFuture(true);
        }

        @Override
        public void onHangUp(Runnable listener) {}
      };

  /**
   * Completes with true if it is seen to be waiting at some moment after this call.
   *
   * @param stalledNanos the longest time for which its writes have made no progress. Whatever kept
   *     the replicas away may have kept its hang-up away too.
   */
  CompletableFuture<Boolean> stillWaits(long stalledNanos);

  /** The listener runs on any thread, and at once if it has hung up already. */
  void onHangUp(Runnable listener);

  /** This one, also taken to have gone if the test says so of the time stalled. */
  default Requester unless(LongPredicate gone) {
    return new Requester() {
      @Override
      public CompletableFuture<Boolean> stillWaits(long stalledNanos) {
        return Requester.this
            .stillWaits(stalledNanos)
            .thenApply(waits -> waits && !gone.test(stalledNanos));
      }

      @Override
      public void onHangUp(Runnable listener) {
        Requester.this.onHangUp(listener);
      }
    };
  }
}
