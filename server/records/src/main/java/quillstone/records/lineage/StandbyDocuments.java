package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;

/**
 * Carries each takedown on to the lineage's standbys, once it holds in this cluster. Reads and
 * refusals do not wait for them, so a broken link fails nothing but takedowns. Thread-safe.
 *
 * <p>Invariant: a takedown is acknowledged only if each required standby has it, by the catalog as
 * known after it has settled. A later one begins a later view, and its {@link LineageSettlement}
 * finds the takedown. The {@link TakedownFinisher} sends again what fails here.
 */
public record StandbyDocuments(
    Documents documents,
    int collection,
    StandbyLinks links,
    Supplier<CollectionCatalog> catalogs,
    LongSupplier nanos)
    implements ForwardingDocuments {
  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    for (Write write : writes) {
      if (write.action() == Action.TAKEDOWN) {
        long startNanos = nanos.getAsLong();
        return documents
            .write(writes, terms)
            .thenCompose(
                outcomes -> carry(outcomes, terms.nanosLeftAfter(nanos.getAsLong() - startNanos)));
      }
    }
    return documents.write(writes, terms);
  }

  private CompletableFuture<List<Outcome>> carry(List<Outcome> outcomes, long leftNanos) {
    CollectionCatalog catalog = catalogs.get();
    if (catalog.offsite().standbys().isEmpty()) {
      return completedFuture(outcomes);
    }
    CollectionEntry own = catalog.ownerOf(collection);
    if (own == null) {
      return completedFuture(
          edit(
              outcomes,
              it -> new Outcome.Unknown("the index was deleted meanwhile", it.wasLive())));
    }
    List<Standby> standbys = catalog.offsite().standbysOf(own.lineage());
    if (standbys.isEmpty()) {
      return completedFuture(outcomes);
    }
    List<Write> takedowns = acknowledgedIn(outcomes);
    List<Standby> required = standbys.stream().filter(Standby::required).toList();
    List<Standby> others = standbys.stream().filter(each -> !each.required()).toList();
    var _ = links.giveAll(others, takedowns, leftNanos);
    return links
        .giveAll(required, takedowns, leftNanos)
        .thenApply(obstacle -> edit(outcomes, it -> judged(it, obstacle, others.isEmpty())));
  }

  private static Outcome judged(Outcome.Written local, Optional<String> obstacle, boolean inAll) {
    return obstacle.isEmpty()
        ? local.withOffsite(inAll)
        : new Outcome.Unknown(
            "the takedown holds here, and is not yet off site, since %s. It is sent again by itself"
                .formatted(obstacle.get()),
            local.wasLive());
  }

  /** The takedowns that these outcomes acknowledge, with the receipts that stand. */
  static List<Write> acknowledgedIn(List<Outcome> outcomes) {
    var takedowns = new ArrayList<Write>();
    for (Outcome outcome : outcomes) {
      if (outcome instanceof Outcome.Written done && isTakedown(done)) {
        takedowns.add(LineageDocuments.reopened(done.head().key().id(), done.receipt()));
      }
    }
    return takedowns;
  }

  private static List<Outcome> edit(
      List<Outcome> outcomes, Function<Outcome.Written, Outcome> ofTakedown) {
    return outcomes.stream()
        .map(
            each ->
                each instanceof Outcome.Written done && isTakedown(done)
                    ? ofTakedown.apply(done)
                    : each)
        .toList();
  }

  private static boolean isTakedown(Outcome.Written done) {
    return done.receipt().length > 0;
  }
}
