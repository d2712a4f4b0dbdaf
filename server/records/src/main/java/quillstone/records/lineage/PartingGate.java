package quillstone.records.lineage;

import java.util.ArrayList;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.PendingJoin;

/**
 * Acknowledges no takedown that a name leaves behind, be that an alias or the collection's own. It cannot tell by which the takedown came, so it heeds them all. Thread-safe.
 *
 * <p>An alias may leave a lineage with no join only while that has no takedown. The move first
 * records a {@linkplain PendingJoin#isParting parting}, which begins a view, and then looks. A
 * takedown that settled before is found, and any other has a coordinator which knows of the parting
 * or of the move. It ends the one, and after the other it is not acknowledged.
 *
 * <p>Nor is one whose alias has come to span lineages meanwhile, as by a rollover. A put through
 * that may have looked for the takedown too early, and stored the document in the other lineage.
 *
 * @param collection as it was when the call's name was looked up
 */
public record PartingGate(
    Documents documents, CollectionEntry collection, CollectionService service)
    implements ForwardingDocuments {
  private static final Outcome LEFT_BEHIND =
      new Outcome.Unknown(
          "a name of the index may have moved to another lineage meanwhile: send the takedown again");

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    CollectionCatalog before = service.catalog();
    CompletableFuture<List<Outcome>> call = documents.write(writes, terms);
    if (!hasTakedown(writes)) {
      return call;
    }
    return call.thenCompose(
        outcomes ->
            endPartings(terms)
                .thenApply(
                    ended ->
                        ended && !hasLostName(before, service.catalog())
                            ? outcomes
                            : outcomes.stream().map(PartingGate::withheld).toList()));
  }

  private static boolean hasTakedown(List<Write> writes) {
    for (Write write : writes) {
      if (write.action() == Action.TAKEDOWN) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Boolean> endPartings(WriteTerms terms) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (PendingJoin join : service.catalog().joins()) {
      if (join.isParting() && join.ids().contains(collection.id())) {
        all = all.thenCombine(service.joins().end(join.token()), Boolean::logicalAnd);
      }
    }
    return all.completeOnTimeout(false, terms.timeoutNanos(), TimeUnit.NANOSECONDS);
  }

  /** Whether one has left the collection's lineage, or no longer stands for that alone. */
  private boolean hasLostName(CollectionCatalog before, CollectionCatalog catalog) {
    if (catalog.isCurrent(collection)) {
      return false;
    }
    CollectionEntry now = catalog.ownerOf(collection.id());
    int lineage = (now == null ? collection : now).lineage();
    var names = new ArrayList<>(collection.aliases().keySet());
    names.add(collection.name());
    for (String name : names) {
      // An index that takes up a deleted one's name is of its lineage, so only aliases count.
      List<CollectionEntry> holders = catalog.withAlias(name);
      boolean spanned =
          before.withAlias(name).stream().anyMatch(it -> it.lineage() != collection.lineage());
      if (holders.stream().anyMatch(it -> it.lineage() != lineage)
          && (!spanned || holders.stream().noneMatch(it -> it.lineage() == lineage))) {
        return true;
      }
    }
    return false;
  }

  private static Outcome withheld(Outcome outcome) {
    return outcome instanceof Outcome.Written done && done.head().version().takenDown()
        ? LEFT_BEHIND
        : outcome;
  }
}
