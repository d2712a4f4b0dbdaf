package quillstone.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.control.CollectionOrders;
import quillstone.control.state.CollectionCommand.Remap;
import quillstone.engine.IndexRouter;
import quillstone.model.runtime.Loop;

/**
 * Gives the controllers back the fields that {@code accept-loss} gave up, from this node's stores.
 * A peer that lacks them could index none of the puts that have them.
 */
record LostFieldsReporter(Loop loop, IndexRouter index, CollectionOrders orders) {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** It goes on for as long as the loop does. */
  void report() {
    var given =
        index.withLostFields().stream()
            .map(it -> orders.recoverFields(new Remap(it.id(), it.revision(), it.spec().mapping())))
            .toArray(CompletableFuture<?>[]::new);
    loop.when(CompletableFuture.allOf(given), _ -> pause(), _ -> pause());
  }

  private void pause() {
    loop.schedule(PAUSE_NANOS, this::report);
  }
}
