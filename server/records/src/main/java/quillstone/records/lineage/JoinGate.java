package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.LineageIdentity;

/**
 * Acknowledges no put that a pending join would take down. Thread-safe.
 *
 * <p>A join begins a view. A put that settled before that is found by the {@link JoinCheck}, and
 * any other has a coordinator which knows of the join once the put has settled. So the gate looks
 * only then, and also catches a put that was on its way before the join began.
 *
 * @param members gives each collection's own reads
 */
record JoinGate(
    Documents documents,
    int collection,
    Function<CollectionEntry, Documents> members,
    Supplier<CollectionCatalog> catalogs,
    LongSupplier nanos)
    implements ForwardingDocuments {
  private static final Outcome DOOMED =
      new Outcome.Unknown(
          "the index is being joined to a lineage that has taken this id down: send it again");
  private static final Outcome UNREAD =
      new Outcome.Unknown(
          "the index is being joined to a lineage whose takedowns cannot be read: send it again");

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    CollectionCatalog first = catalogs.get();
    long startNanos = nanos.getAsLong();
    CompletableFuture<List<Outcome>> call = documents.write(writes, terms);
    return call.thenCompose(
        outcomes ->
            isQuietSince(first)
                ? call
                : new Review(writes, outcomes, first, terms, startNanos).proceed());
  }

  @SuppressWarnings("ReferenceEquality") // Only a shortcut.
  private boolean isQuietSince(CollectionCatalog first) {
    return first.joins().isEmpty() && catalogs.get() == first;
  }

  /** Looks one call's stored puts up in one collection after another. */
  private final class Review {
    private final List<Write> writes;
    private final List<Outcome> outcomes;
    private final CollectionCatalog first;
    private final WriteTerms terms;
    private final long startNanos;
    private final Set<Integer> asked = new HashSet<>();

    Review(
        List<Write> writes,
        List<Outcome> outcomes,
        CollectionCatalog first,
        WriteTerms terms,
        long startNanos) {
      this.writes = writes;
      this.outcomes = new ArrayList<>(outcomes);
      this.first = first;
      this.terms = terms;
      this.startNanos = startNanos;
    }

    CompletableFuture<List<Outcome>> proceed() {
      CollectionCatalog catalog = catalogs.get();
      CollectionEntry next =
          sourcesOfTakedowns(catalog)
              .filter(id -> !asked.contains(id))
              .flatMap(id -> Stream.ofNullable(catalog.ownerOf(id)))
              .findFirst()
              .orElse(null);
      List<Integer> puts =
          IntStream.range(0, writes.size())
              .filter(place -> writes.get(place).action() == Action.PUT)
              .filter(place -> outcomes.get(place) instanceof Outcome.Written)
              .boxed()
              .toList();
      if (next == null || puts.isEmpty()) {
        return completedFuture(outcomes);
      }
      long leftNanos = terms.nanosLeftAfter(nanos.getAsLong() - startNanos);
      if (leftNanos <= 0) {
        note(puts, Collections.nCopies(puts.size(), UNREAD));
        return completedFuture(outcomes);
      }
      return members
          .apply(next)
          .getWithoutSources(puts.stream().map(place -> writes.get(place).id()).toList(), leftNanos)
          .thenCompose(
              theirs -> {
                if (theirs.stream().noneMatch(Outcome::isIndexChanged)) {
                  asked.add(next.id());
                  note(puts, theirs);
                }
                return proceed();
              });
    }

    /** After a join that has been settled meanwhile, the collection has them itself. */
    private Stream<Integer> sourcesOfTakedowns(CollectionCatalog catalog) {
      return Stream.concat(
          catalog.joins().stream().flatMap(join -> join.facing(collection).stream()),
          identityIn(first).equals(identityIn(catalog)) ? Stream.empty() : Stream.of(collection));
    }

    /** A join changes it, even if the other lineage's members are gone by now. */
    private Optional<LineageIdentity> identityIn(CollectionCatalog catalog) {
      return Optional.ofNullable(catalog.ownerOf(collection))
          .map(entry -> catalog.identities().get(entry.lineage()));
    }

    /** A client sends such a put again, and so must send its id's later puts and deletes too. */
    private void withdraw(Map<Integer, Outcome> byPlace) {
      var byId = new HashMap<String, Outcome>();
      for (int place = 0; place < writes.size(); place++) {
        Write write = writes.get(place);
        Outcome unknown = byPlace.getOrDefault(place, byId.get(write.id()));
        if (unknown != null
            && write.action() != Action.TAKEDOWN
            && outcomes.get(place) instanceof Outcome.Written) {
          byId.put(write.id(), unknown);
          outcomes.set(place, unknown);
        }
      }
    }

    private void note(List<Integer> puts, List<Outcome> theirs) {
      var unsafe = new HashMap<Integer, Outcome>();
      for (int i = 0; i < puts.size(); i++) {
        if (!(theirs.get(i) instanceof Outcome.Found(Change held))) {
          unsafe.put(puts.get(i), UNREAD);
        } else if (held.version().takenDown()) {
          unsafe.put(puts.get(i), DOOMED);
        }
      }
      withdraw(unsafe);
    }
  }
}
