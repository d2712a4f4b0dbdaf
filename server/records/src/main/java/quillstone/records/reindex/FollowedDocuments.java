package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.http.ApiException;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.store.CollectionAccess;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.Retries;

/**
 * A collection's writes and reads, with each put and delete carried to the copies that wait for it.
 * Thread-safe.
 *
 * <p>Invariant: a write is acknowledged only if the catalog, as known after it has settled, has no
 * copy that waits for it. Any other is found by the next walk of the source, which begins in a
 * later view.
 */
public final class FollowedDocuments implements ForwardingDocuments {
  private record Waiting(CollectionCatalog catalog, List<CollectionEntry> copies) {}

  private final CollectionEntry collection;
  private final Documents documents;
  private final CollectionAccess access;
  private final Indices targets;
  private volatile @Nullable Waiting waiting;

  /** Neither the access nor the targets carry writes on. */
  public FollowedDocuments(CollectionEntry collection, CollectionAccess access, Indices targets) {
    this.collection = collection;
    this.documents = access.documentsOf(collection);
    this.access = access;
    this.targets = targets;
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    long startNanos = System.nanoTime();
    return documents
        .write(writes, terms)
        .thenCompose(
            outcomes -> {
              List<CollectionEntry> copies = waitingCopies();
              if (copies.isEmpty()
                  || outcomes.stream().allMatch(outcome -> idToCopy(outcome) == null)) {
                return completedFuture(outcomes);
              }
              var retries =
                  new Retries(
                      terms.nanosLeftAfter(System.nanoTime() - startNanos), terms.patient());
              return CompletableFuture.supplyAsync(
                  () -> {
                    var confirmed = new ArrayList<>(outcomes);
                    copies.forEach(copy -> carry(confirmed, copy, retries));
                    return confirmed;
                  },
                  Indices.OFF_LOOP);
            });
  }

  @Override
  public Documents documents() {
    return documents;
  }

  @SuppressWarnings("ReferenceEquality") // It is the same instance until it changes.
  private List<CollectionEntry> waitingCopies() {
    CollectionCatalog catalog = access.catalog();
    Waiting known = waiting;
    if (known == null || known.catalog != catalog) {
      known = new Waiting(catalog, catalog.entries().stream().filter(this::waits).toList());
      waiting = known;
    }
    return known.copies;
  }

  private boolean waits(CollectionEntry copy) {
    CopyOrigin origin = copy.origin();
    return origin != null
        && copy.isListed()
        && origin.source() == collection.id()
        && origin.awaitsWriteFrom(collection.revision());
  }

  /** The outcome of a write that the copy has not confirmed becomes unknown. */
  private void carry(List<Outcome> outcomes, CollectionEntry copy, Retries retries) {
    var uncopied = new LinkedHashMap<String, String>();
    outcomes.stream()
        .map(FollowedDocuments::idToCopy)
        .filter(Objects::nonNull)
        .forEach(id -> uncopied.put(id, ""));
    var listener =
        new DocumentCopier.Listener() {
          @Override
          public void done(Change original, JobProgress.Count how) {
            uncopied.remove(original.key().id());
          }

          @Override
          public void failed(String id, ApiException cause) {
            uncopied.put(id, String.valueOf(cause.getMessage()));
          }
        };
    try {
      new DocumentCopier(
              DocumentCopier.allOf(access, collection.id()),
              IndexBinding.byIdentity(targets, copy),
              FollowedDocuments::ruleFor,
              listener,
              retries)
          .copy(List.copyOf(uncopied.keySet()));
    } catch (ApiException obstacle) {
      uncopied.replaceAll((_, why) -> why.isEmpty() ? String.valueOf(obstacle.getMessage()) : why);
    }
    outcomes.replaceAll(
        outcome -> {
          String why = uncopied.get(idToCopy(outcome));
          return why == null
              ? outcome
              : new Outcome.Unknown(
                  "[%s] has the write, but its copy [%s] may not: %s"
                      .formatted(collection.name(), copy.name(), why));
        });
  }

  /** Once the alias has moved, what clients have written through it stands. */
  private static DocumentCopier.Rule ruleFor(CollectionEntry copy) {
    CopyOrigin origin = requireNonNull(copy.origin());
    return (original, held) -> {
      if (origin.stage() != CopyOrigin.Stage.SWAPPED
          || held.version().latestStamp().view() < origin.revision()) {
        return DocumentCopier.replacing(original, held);
      }
      // A plain write has replaced it, as one might have a moment after the copy.
      if (held.version().plainStamp().view() >= origin.revision()
          && held.version().external() >= original.version().external()) {
        return null;
      }
      throw new ApiException(409, "version_conflict_engine_exception", "another write came first");
    };
  }

  private static @Nullable String idToCopy(Outcome outcome) {
    return outcome instanceof Outcome.Written done && !done.head().version().takenDown()
        ? done.head().key().id()
        : null;
  }
}
