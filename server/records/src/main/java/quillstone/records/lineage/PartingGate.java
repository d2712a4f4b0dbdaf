package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.PendingJoin;

/**
 * Vouches for no takedown, by an acknowledgement, a 410 or a read, that a name leaves behind, be
 * that an alias or the collection's own. It cannot tell by which the takedown came, so it heeds
 * them all. Thread-safe.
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
  private static final String LEFT_BEHIND =
      "a name of the index may have moved to another lineage meanwhile: send the request again";

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return guarding(() -> documents.write(writes, terms), terms.timeoutNanos());
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return guarding(() -> documents.get(ids, timeoutNanos), timeoutNanos);
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return guarding(() -> documents.getWithoutSources(ids, timeoutNanos), timeoutNanos);
  }

  @SuppressWarnings("ReferenceEquality") // Only a shortcut.
  private CompletableFuture<List<Outcome>> guarding(
      Supplier<CompletableFuture<List<Outcome>>> start, long timeoutNanos) {
    CollectionCatalog before = service.catalog();
    CompletableFuture<List<Outcome>> call = start.get();
    return call.thenCompose(
        outcomes ->
            (before.joins().isEmpty() && service.catalog() == before)
                    || outcomes.stream().noneMatch(LineageDocuments::showsTakedown)
                ? call
                : endPartings(timeoutNanos).thenApply(ended -> review(outcomes, before, ended)));
  }

  private List<Outcome> review(List<Outcome> outcomes, CollectionCatalog before, boolean ended) {
    if (ended && !hasLostName(before, service.catalog())) {
      return outcomes;
    }
    Outcome refusal =
        new Outcome.Refused(ended ? Reason.INDEX_CHANGED : Reason.NO_MAJORITY, LEFT_BEHIND);
    return outcomes.stream().map(each -> withheld(each, refusal)).toList();
  }

  private CompletableFuture<Boolean> endPartings(long timeoutNanos) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (PendingJoin join : service.catalog().joins()) {
      if (join.isParting() && join.ids().contains(collection.id())) {
        all = all.thenCombine(service.joins().end(join.token()), Boolean::logicalAnd);
      }
    }
    return all.completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS);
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

  private static Outcome withheld(Outcome outcome, Outcome refusal) {
    if (!LineageDocuments.showsTakedown(outcome)) {
      return outcome;
    }
    return outcome instanceof Outcome.Written ? new Outcome.Unknown(LEFT_BEHIND) : refusal;
  }
}
