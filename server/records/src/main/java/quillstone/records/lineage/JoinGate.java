package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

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
import java.util.function.IntFunction;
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
import quillstone.records.legacy.HeldIds;

/**
 * Vouches for no document that a pending join would take down, by an acknowledgement, a conflict or
 * a read. Thread-safe.
 *
 * <p>A join begins a view. A put that settled before that is found by the {@link JoinCheck}, and
 * any other has a coordinator which knows of the join once the put has settled. So the gate looks
 * only then, and also catches a put that was on its way before the join began. The same goes for an
 * earlier release's {@link HeldIds}.
 *
 * @param members gives each collection's own reads
 */
public record JoinGate(
    Documents documents,
    int collection,
    Function<CollectionEntry, Documents> members,
    Supplier<CollectionCatalog> catalogs,
    LongSupplier nanos)
    implements ForwardingDocuments {
  private static final String DOOMED =
      "the index is being joined to a lineage that has taken this id down: send it again";
  private static final String HELD = "a restore is about to take this id down: send it again";
  private static final String UNREAD =
      "the index is being joined to a lineage whose takedowns cannot be read: send it again";

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return reviewing(() -> documents.write(writes, terms), place -> writes.get(place).id(), terms);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return reviewing(
        () -> documents.get(ids, timeoutNanos), ids::get, WriteTerms.within(timeoutNanos));
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return reviewing(
        () -> documents.getWithoutSources(ids, timeoutNanos),
        ids::get,
        WriteTerms.within(timeoutNanos));
  }

  private CompletableFuture<List<Outcome>> reviewing(
      Supplier<CompletableFuture<List<Outcome>>> start, IntFunction<String> ids, WriteTerms terms) {
    CollectionCatalog first = catalogs.get();
    long startNanos = nanos.getAsLong();
    CompletableFuture<List<Outcome>> call = start.get();
    return call.thenCompose(
        outcomes ->
            isQuietSince(first)
                ? call
                : new Review(ids, outcomes, first, terms, startNanos).proceed());
  }

  private static boolean showsDocument(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written written -> written.head().live();
      case Outcome.Found(Change read) -> read.action() == Action.PUT;
      case Outcome.Refused refused -> refused.reason() == Outcome.Reason.VERSION_CONFLICT;
      case Outcome.Unknown _ -> false;
    };
  }

  @SuppressWarnings("ReferenceEquality") // Only a shortcut.
  private boolean isQuietSince(CollectionCatalog first) {
    return first.joins().isEmpty() && catalogs.get() == first;
  }

  /** Looks the documents that one call shows up in one collection after another. */
  private final class Review {
    private final IntFunction<String> ids;
    private final List<Outcome> outcomes;
    private final CollectionCatalog first;
    private final WriteTerms terms;
    private final long startNanos;
    private final Set<Integer> asked = new HashSet<>();

    Review(
        IntFunction<String> ids,
        List<Outcome> outcomes,
        CollectionCatalog first,
        WriteTerms terms,
        long startNanos) {
      this.ids = ids;
      this.outcomes = new ArrayList<>(outcomes);
      this.first = first;
      this.terms = terms;
      this.startNanos = startNanos;
    }

    CompletableFuture<List<Outcome>> proceed() {
      CollectionCatalog catalog = catalogs.get();
      var held = HeldIds.in(collection, catalog);
      withdraw(
          shown().stream()
              .filter(place -> held.mayHave(ids.apply(place)))
              .collect(toMap(place -> place, _ -> HELD)));
      CollectionEntry next =
          sourcesOfTakedowns(catalog)
              .filter(id -> !asked.contains(id))
              .flatMap(id -> Stream.ofNullable(catalog.ownerOf(id)))
              .findFirst()
              .orElse(null);
      List<Integer> shown = shown();
      if (next == null || shown.isEmpty()) {
        return completedFuture(outcomes);
      }
      long leftNanos = terms.nanosLeftAfter(nanos.getAsLong() - startNanos);
      if (leftNanos <= 0) {
        note(shown, Collections.nCopies(shown.size(), new Outcome.Unknown(UNREAD)));
        return completedFuture(outcomes);
      }
      return members
          .apply(next)
          .getWithoutSources(shown.stream().map(ids::apply).toList(), leftNanos)
          .thenCompose(
              theirs -> {
                if (theirs.stream().noneMatch(Outcome::isIndexChanged)) {
                  asked.add(next.id());
                  note(shown, theirs);
                }
                return proceed();
              });
    }

    private List<Integer> shown() {
      return IntStream.range(0, outcomes.size())
          .filter(place -> showsDocument(outcomes.get(place)))
          .boxed()
          .toList();
    }

    /** After a join or a hold that has ended meanwhile, the collection has them itself. */
    private Stream<Integer> sourcesOfTakedowns(CollectionCatalog catalog) {
      return Stream.concat(
          catalog.joins().stream().flatMap(join -> join.facing(collection).stream()),
          first.releases() == catalog.releases() && identityIn(first).equals(identityIn(catalog))
              ? Stream.empty()
              : Stream.of(collection));
    }

    /** A join changes it, even if the other lineage's members are gone by now. */
    private Optional<LineageIdentity> identityIn(CollectionCatalog catalog) {
      return Optional.ofNullable(catalog.ownerOf(collection))
          .map(entry -> catalog.identities().get(entry.lineage()));
    }

    /** A client sends such a put again, and so must send its id's later puts and deletes too. */
    private void withdraw(Map<Integer, String> byPlace) {
      var byId = new HashMap<String, String>();
      for (int place = 0; place < outcomes.size(); place++) {
        String why = byPlace.getOrDefault(place, byId.get(ids.apply(place)));
        if (why != null) {
          byId.put(ids.apply(place), why);
          if (outcomes.get(place) instanceof Outcome.Written done
              && !done.head().version().takenDown()) {
            outcomes.set(place, new Outcome.Unknown(why));
          } else if (byPlace.containsKey(place)) {
            outcomes.set(place, new Outcome.Refused(Outcome.Reason.NO_MAJORITY, why));
          }
        }
      }
    }

    private void note(List<Integer> shown, List<Outcome> theirs) {
      var unsafe = new HashMap<Integer, String>();
      for (int i = 0; i < shown.size(); i++) {
        if (!(theirs.get(i) instanceof Outcome.Found(Change held))) {
          unsafe.put(shown.get(i), UNREAD);
        } else if (held.version().takenDown()) {
          unsafe.put(shown.get(i), DOOMED);
        }
      }
      withdraw(unsafe);
    }
  }
}
