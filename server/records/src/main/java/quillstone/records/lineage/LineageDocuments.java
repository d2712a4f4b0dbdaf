package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.api.document.Receipt;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * A collection's writes and reads, with each takedown carried to the rest of its lineage.
 * Thread-safe.
 *
 * <p>Invariant: a takedown is acknowledged only if the catalog, as known after it has settled, has
 * no member that lacks it. A later change of members begins a later view, and its {@link
 * LineageSteward} finds the takedown.
 *
 * @param members gives each collection's own writes and reads
 */
record LineageDocuments(
    CollectionEntry collection,
    Function<CollectionEntry, Documents> members,
    Supplier<CollectionCatalog> catalogs,
    LongSupplier nanos)
    implements ForwardingDocuments {
  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    CompletableFuture<List<Outcome>> own = documents().write(writes, terms);
    if (writes.stream().noneMatch(write -> write.action() == Action.TAKEDOWN)) {
      return own;
    }
    long startNanos = nanos.getAsLong();
    return own.thenCompose(
        outcomes -> new Spread(new ArrayList<>(outcomes), terms, startNanos).proceed());
  }

  @Override
  public Documents documents() {
    return members.apply(collection);
  }

  /** The write that takes the id down in a collection which may still have its text. */
  static Write reopened(String id, byte[] receipt) {
    return Receipt.parse(receipt).withErased(null).takedown(id);
  }

  /** The takedowns of one call, on their way from member to member. */
  private final class Spread {
    private final List<Outcome> outcomes;
    private final WriteTerms terms;
    private final long startNanos;
    private final Set<Integer> reached = new TreeSet<>(List.of(collection.id()));

    Spread(List<Outcome> outcomes, WriteTerms terms, long startNanos) {
      this.outcomes = outcomes;
      this.terms = terms;
      this.startNanos = startNanos;
    }

    CompletableFuture<List<Outcome>> proceed() {
      List<Integer> places =
          IntStream.range(0, outcomes.size())
              .filter(
                  i ->
                      outcomes.get(i) instanceof Outcome.Written done
                          && done.head().version().takenDown())
              .boxed()
              .toList();
      List<CollectionEntry> heirs = heirs(catalogs.get());
      if (heirs.isEmpty()) {
        return giveUp(places, "the index was deleted meanwhile");
      }
      CollectionEntry next =
          heirs.stream().filter(heir -> !reached.contains(heir.id())).findFirst().orElse(null);
      if (next == null || places.isEmpty()) {
        return completedFuture(outcomes);
      }
      long leftNanos = terms.nanosLeftAfter(nanos.getAsLong() - startNanos);
      if (leftNanos <= 0) {
        return giveUp(places, unreached(next));
      }
      List<Write> takedowns =
          places.stream()
              .map(this::written)
              .map(done -> reopened(done.head().key().id(), done.receipt()))
              .toList();
      return members
          .apply(next)
          .write(takedowns, terms.withTimeout(leftNanos).onBehalfOf(Requester.INSIDE))
          .thenCompose(
              theirs -> {
                if (theirs.stream().noneMatch(Outcome::isIndexChanged)) {
                  note(next, places, theirs);
                }
                return proceed();
              });
    }

    /** A join may have renamed the lineage, and any member may have gone. */
    private List<CollectionEntry> heirs(CollectionCatalog catalog) {
      for (int id : reached) {
        CollectionEntry member = catalog.ownerOf(id);
        if (member != null) {
          return catalog.heirsOf(member.lineage());
        }
      }
      return List.of();
    }

    private void note(CollectionEntry member, List<Integer> places, List<Outcome> theirs) {
      reached.add(member.id());
      for (int i = 0; i < places.size(); i++) {
        Outcome.Written own = written(places.get(i));
        outcomes.set(
            places.get(i),
            theirs.get(i) instanceof Outcome.Written other
                ? new Outcome.Written(own.head(), own.wasLive() || other.wasLive(), own.receipt())
                : new Outcome.Unknown(unreached(member)));
      }
    }

    private Outcome.Written written(int place) {
      return (Outcome.Written) outcomes.get(place);
    }

    private CompletableFuture<List<Outcome>> giveUp(List<Integer> places, String why) {
      places.forEach(place -> outcomes.set(place, new Outcome.Unknown(why)));
      return completedFuture(outcomes);
    }

    private static String unreached(CollectionEntry member) {
      return "[%s], of the same lineage, did not confirm the takedown in time"
          .formatted(member.name());
    }
  }
}
