package quillstone.records.reindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;

/**
 * A collection's writes and reads, which vouch for nothing that a copy may be swapped in without.
 * Thread-safe.
 *
 * <p>Invariant: an outcome shows a version only once each copy that is watched, by the catalog as
 * known after that outcome, has it or is watched no more. A later watch begins a later view, and
 * its walk finds the version.
 */
public final class FollowedDocuments implements ForwardingDocuments {
  private record Waiting(CollectionCatalog catalog, boolean gone, List<Copy> edges) {}

  private final CollectionEntry collection;
  private final Documents documents;
  private final CollectionService collections;
  private final Indices targets;
  private volatile @Nullable Waiting waiting;

  /** The targets carry nothing on. */
  public FollowedDocuments(
      Documents documents,
      CollectionEntry collection,
      CollectionService collections,
      Indices targets) {
    this.collection = collection;
    this.documents = documents;
    this.collections = collections;
    this.targets = targets;
  }

  @Override
  public Documents documents() {
    return documents;
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return vouch(documents.write(writes, terms), i -> writes.get(i).id(), terms, true);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return vouch(
        documents.get(ids, timeoutNanos), ids::get, WriteTerms.within(timeoutNanos), false);
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return vouch(
        documents.getWithoutSources(ids, timeoutNanos),
        ids::get,
        WriteTerms.within(timeoutNanos),
        false);
  }

  private CompletableFuture<List<Outcome>> vouch(
      CompletableFuture<List<Outcome>> own,
      IntFunction<String> ids,
      WriteTerms terms,
      boolean writes) {
    long startNanos = System.nanoTime();
    return own.thenCompose(
        outcomes -> {
          Waiting now = waiting();
          if (now.gone) {
            // Its edges went with it, and a name may have passed along one.
            return completedFuture(
                outcomes.stream()
                    .map(
                        each ->
                            Vouching.showsVersion(each)
                                ? withheld("the index was deleted meanwhile", writes)
                                : each)
                    .toList());
          }
          if (now.edges.isEmpty()) {
            return completedFuture(outcomes);
          }
          var retries =
              new Retries(terms.nanosLeftAfter(System.nanoTime() - startNanos), terms.patient());
          return CompletableFuture.supplyAsync(
              () -> {
                var confirmed = new ArrayList<>(outcomes);
                for (Copy edge : now.edges) {
                  new Vouching(collections, targets, collection, edge)
                      .obstaclesTo(confirmed, ids, retries)
                      .forEach((place, why) -> confirmed.set(place, withheld(why, writes)));
                }
                return confirmed;
              },
              Indices.OFF_LOOP);
        });
  }

  private Outcome withheld(String why, boolean write) {
    if (write) {
      return new Outcome.Unknown(why);
    }
    boolean current = collections.catalog().isCurrent(collection);
    return new Outcome.Refused(current ? Reason.NO_MAJORITY : Reason.INDEX_CHANGED, why);
  }

  /** A call that was under way as an edge changed may have ended behind that change's walk. */
  @SuppressWarnings("ReferenceEquality") // It is the same instance until it changes.
  private Waiting waiting() {
    CollectionCatalog catalog = collections.catalog();
    Waiting known = waiting;
    if (known == null || known.catalog != catalog) {
      known =
          new Waiting(
              catalog,
              catalog.ownerOf(collection.id()) == null,
              catalog.copies().from(collection.id()).stream()
                  .filter(edge -> edge.isWatched() || collection.revision() < edge.revision())
                  .filter(edge -> catalog.isListed(edge.target()))
                  .toList());
      waiting = known;
    }
    return known;
  }
}
