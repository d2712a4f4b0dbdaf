package quillstone.replication.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Outcome.Refused;
import quillstone.model.document.Requester;
import quillstone.model.runtime.Loop;
import quillstone.replication.coordinator.Batcher.Batch;
import quillstone.replication.coordinator.StoreRound.Item;

/**
 * Lets a write be stored only if its client was still waiting after its stamp was fixed. Whatever
 * that client writes once it has given up then starts later, and so gets a higher stamp, however
 * long this write takes to land. Owned by the loop.
 *
 * @param storeLater takes the items whose client took some time to show itself
 */
record PresenceCheck(Loop loop, Consumer<Item> storeLater) {
  private static final Refused GONE =
      new Refused(Reason.OVERLOADED, "the write " + Requester.MAY_HAVE_GONE);

  /** The items that may be sent now. Each call's client is asked once for the batch. */
  Batch<Item> screen(Batch<Item> batch) {
    var unasked = new LinkedHashMap<DocumentCall, List<Item>>();
    for (Item item : batch.items()) {
      if (!maySend(item)) {
        unasked.computeIfAbsent(item.operation().documentCall(), _ -> new ArrayList<>()).add(item);
      }
    }
    unasked.forEach(this::ask);
    List<Item> cleared = batch.items().stream().filter(PresenceCheck::maySend).toList();
    return new Batch<>(batch.group(), batch.scope(), cleared);
  }

  private static boolean maySend(Item item) {
    return !item.own() || item.operation().wasAwaitedSinceItsStamp();
  }

  private void ask(DocumentCall documentCall, List<Item> items) {
    CompletableFuture<Boolean> answer =
        documentCall.requester().stillWaits(documentCall.deadline().longestStallNanos());
    if (answer.isDone()) {
      note(documentCall, items, answer.resultNow());
      return;
    }
    items.forEach(item -> item.operation().blockedBy(Reason.OVERLOADED));
    var _ =
        answer.thenAcceptAsync(
            waits -> {
              note(documentCall, items, waits);
              items.forEach(storeLater);
            },
            loop);
  }

  private static void note(DocumentCall documentCall, List<Item> items, boolean waits) {
    if (waits) {
      items.forEach(item -> item.operation().noteAwaited());
    } else {
      items.forEach(item -> item.operation().finish(GONE));
      documentCall.giveUp();
    }
  }
}
