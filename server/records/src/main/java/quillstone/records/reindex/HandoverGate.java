package quillstone.records.reindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.PartialWrites;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord.Handover;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;

/**
 * Holds back the puts and deletes of a collection that has just got a name's writes, until no
 * coordinator can answer for that name from the one that had them. That takes one read of each of
 * its shards. Thread-safe.
 */
public final class HandoverGate implements ForwardingDocuments {
  private static final Outcome HELD =
      new Outcome.Refused(
          Outcome.Reason.NO_MAJORITY,
          "an alias has just come from an index of which a shard has no majority in reach");

  private final Documents documents;
  private final List<Handover> handovers;
  private final CollectionService collections;
  private volatile boolean open;
  private CompletableFuture<Boolean> fencing = completedFuture(false);

  private HandoverGate(
      Documents documents, List<Handover> handovers, CollectionService collections) {
    this.documents = documents;
    this.handovers = handovers;
    this.collections = collections;
  }

  /** A later handover begins a new revision of the collection, in which these are refused. */
  public static Documents around(
      Documents documents, CollectionEntry collection, CollectionService collections) {
    List<Handover> handovers =
        collections.catalog().copies().handovers().stream()
            .filter(each -> each.to() == collection.id())
            .toList();
    return handovers.isEmpty() ? documents : new HandoverGate(documents, handovers, collections);
  }

  /** Tries once to fence its source, and then tells the controllers. */
  static CompletableFuture<Boolean> end(Handover handover, CollectionService collections) {
    var ended =
        new AdvanceCopy(handover.from(), handover.to(), AdvanceCopy.Step.FENCED, handover.view());
    return collections
        .fence(handover.from(), new CollectionAdmin.Terms(0, Requester.INSIDE))
        .thenApply(
            fenced -> {
              if (fenced && collections.catalog().copies().handovers().contains(handover)) {
                var _ = collections.give(ended, Requester.INSIDE);
              }
              return fenced;
            });
  }

  @Override
  public Documents documents() {
    return documents;
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    if (open || writes.stream().allMatch(HandoverGate::isTakedown)) {
      return documents.write(writes, terms);
    }
    long startNanos = System.nanoTime();
    return fence()
        .copy()
        .completeOnTimeout(false, terms.timeoutNanos() / 2, TimeUnit.NANOSECONDS)
        .thenCompose(
            fenced -> {
              WriteTerms left =
                  terms.withTimeout(terms.nanosLeftAfter(System.nanoTime() - startNanos));
              if (!fenced) {
                return PartialWrites.write(
                    documents, writes, left, HandoverGate::isTakedown, completedFuture(HELD));
              }
              open = true;
              return documents.write(writes, left);
            });
  }

  private synchronized CompletableFuture<Boolean> fence() {
    if (fencing.isDone() && !fencing.join()) {
      fencing = completedFuture(true);
      for (Handover handover : collections.catalog().copies().handovers()) {
        if (handovers.contains(handover)) {
          fencing = fencing.thenCombine(end(handover, collections), Boolean::logicalAnd);
        }
      }
    }
    return fencing;
  }

  private static boolean isTakedown(Write write) {
    return write.action() == Action.TAKEDOWN;
  }
}
