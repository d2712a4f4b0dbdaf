package quillstone.records.lineage;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import quillstone.api.document.Receipt;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Indices;
import quillstone.control.BatonOrders;
import quillstone.control.ControlClient;
import quillstone.control.state.Batons.Baton;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.HeldStandby;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.store.CollectionAdmin;

/**
 * The second site's end of {@link StandbyLinks}. Thread-safe, and no call blocks.
 *
 * <p>Invariant: a list that is read after {@link #fence} has every takedown that {@link #take} ever
 * confirms. A fence begins a view, so a takedown either settled before it, or has a coordinator
 * which knows of it by then.
 */
public record StandbyInbox(CollectionService collections) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long BATON_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Completes once the takedowns are as safe as any that this cluster acknowledges. */
  public CompletableFuture<Void> take(
      CollectionEntry index, List<Write> takedowns, WriteTerms terms) {
    List<Write> writes =
        takedowns.stream()
            .map(each -> Receipt.parse(each.body()).asRestored(true).takedown(each.id()))
            .toList();
    return requireOpen(index)
        // Any standby of this one is left to the sweep, so two sites never wait for each other.
        .thenCompose(
            _ ->
                collections
                    .documentsOf(index, CollectionService.Entrance.ON_SITE)
                    .write(writes, terms))
        .thenAccept(
            outcomes -> {
              var _ = requireOpenIn(collections.catalog(), index);
              for (Outcome outcome : outcomes) {
                if (!(outcome instanceof Outcome.Written)) {
                  throw outcome.isIndexChanged() ? Indices.changed() : WriteResult.errorOf(outcome);
                }
              }
            });
  }

  /** See {@link StandbyLinks#greet}. It troubles the controllers only with news. */
  public CompletableFuture<?> greet(CollectionEntry index, LineageIdentity covered) {
    return requireOpen(index)
        .thenCompose(
            held ->
                held.lineage().plus(covered).equals(held.lineage())
                    ? completedFuture(null)
                    : give(new OffsiteCommand.Cover(index.id(), covered)));
  }

  /**
   * See {@link StandbyLinks#offer}. Without its controllers it gives only a token that fits, since
   * any other may be an old one.
   */
  public CompletableFuture<Long> offer(CollectionEntry index, Baton baton) {
    ControlClient controllers = collections.means().controllers();
    return controllers
        .read(BATON_NANOS)
        .thenCompose(
            state -> {
              long held = state.batons().heldIn(index.id());
              return held != baton.token()
                      && baton.fits(held)
                      && state.featureVersion() >= FeatureVersion.BATONS
                  ? new BatonOrders(controllers).keep(index.id(), baton, BATON_NANOS)
                  : completedFuture(state.batons());
            })
        .handle(
            (confirmed, _) -> {
              long held =
                  requireNonNullElse(confirmed, controllers.state().batons()).heldIn(index.id());
              if (confirmed == null && !baton.fits(held)) {
                throw new ApiException(
                    503, "unavailable_shards_exception", "its controllers do not answer");
              }
              return held;
            });
  }

  public CompletableFuture<?> release(CollectionEntry index) {
    return give(new OffsiteCommand.Release(index.id()));
  }

  /** Gives whether the fence is known to hold in time. */
  public CompletableFuture<Boolean> fence(int index, CollectionAdmin.Terms terms) {
    return give(new OffsiteCommand.Fence(index))
        .thenCompose(_ -> collections.awaitSettled(List.of(index), terms));
  }

  private CompletableFuture<Void> give(OffsiteCommand command) {
    return collections
        .give(new CollectionCommand.OnOffsite(command), Requester.INSIDE)
        .thenRun(() -> {});
  }

  /** Another coordinator may just have made it a standby. */
  private CompletableFuture<HeldStandby> requireOpen(CollectionEntry index) {
    CollectionCatalog known = collections.catalog();
    return (known.offsite().heldIn(index.id()) == null
            ? collections.latest(READ_NANOS)
            : completedFuture(known))
        .thenApply(catalog -> requireOpenIn(catalog, index));
  }

  private static HeldStandby requireOpenIn(CollectionCatalog catalog, CollectionEntry index) {
    HeldStandby held = catalog.offsite().heldIn(index.id());
    if (held == null || held.fenced()) {
      throw new ApiException(
          409,
          "standby_closed_exception",
          held == null
              ? "[%s] is no standby".formatted(index.name())
              : "[%s] is fenced, since its first site was taken for lost".formatted(index.name()));
    }
    return held;
  }
}
