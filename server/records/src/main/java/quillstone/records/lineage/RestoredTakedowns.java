package quillstone.records.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import org.apache.lucene.util.StringHelper;
import quillstone.control.CollectionOrders;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand.HoldIds;
import quillstone.control.state.CollectionCommand.ReleaseIds;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * Makes a restore's writes, but fails with an {@link IllegalArgumentException} rather than take
 * down a document of a relative. Thread-safe, and no call blocks.
 *
 * <p>A takedown that is new to a relative is checked and written under a hold, so that the {@link
 * JoinGate} sees the puts which the check misses.
 *
 * @param documents of the target's entry, so that they refuse a write once the lineage has changed
 * @param spared by id, the relatives whose documents the operator has not given up
 */
record RestoredTakedowns(
    Documents documents,
    CollectionEntry target,
    IntPredicate spared,
    JoinCheck check,
    CollectionOrders orders,
    LongSupplier tokens,
    LongSupplier nanos)
    implements ForwardingDocuments {
  /** Every node is sent 5 KB for each hold. */
  private static final int IDS_PER_HOLD = 1000;

  /** A hold is not renewed, and a write that was sent is tried until its time is up. */
  private static final long HOLD_NANOS = ImpliedJoins.LAPSE_NANOS * 4 / 5;

  /** The controllers store it. A put whose id merely shares it must only be sent again. */
  static int digestOf(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, 0);
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    long startNanos = nanos.getAsLong();
    LongSupplier leftNanos = () -> terms.nanosLeftAfter(nanos.getAsLong() - startNanos);
    List<Write> takedowns =
        writes.stream().filter(write -> write.action() == Action.TAKEDOWN).toList();
    CompletableFuture<Optional<Outcome>> failure = completedFuture(Optional.empty());
    for (List<Write> some :
        takedowns.stream().gather(Gatherers.windowFixed(IDS_PER_HOLD)).toList()) {
      failure =
          failure.thenCompose(
              soFar ->
                  soFar.isPresent()
                      ? completedFuture(soFar)
                      : writeNew(some, terms.withTimeout(leftNanos.getAsLong())));
    }
    return failure.thenCompose(
        failed ->
            failed.isPresent()
                ? completedFuture(Collections.nCopies(writes.size(), failed.get()))
                : documents.write(writes, terms.withTimeout(Math.max(0, leftNanos.getAsLong()))));
  }

  /** Writes those that a relative lacks, and gives the outcome of one that failed. */
  private CompletableFuture<Optional<Outcome>> writeNew(List<Write> takedowns, WriteTerms terms) {
    ClusterState state = orders.client().state();
    CollectionCatalog catalog = state.catalog();
    List<CollectionEntry> members = catalog.membersOf(target.lineage());
    List<CollectionEntry> relatives =
        members.stream()
            .filter(each -> each.isListed() && each.id() != target.id() && spared.test(each.id()))
            .toList();
    return check
        .notTakenDownInAll(relatives, idsOf(takedowns))
        .thenCompose(
            lacking -> {
              if (lacking.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              if (state.featureVersion() < FeatureVersion.HOLDS) {
                throw new IllegalArgumentException(
                    "finish the upgrade before a restore can bring takedowns to [%s]: a listed node last ran an older release, so start it with this one, or drain it. Then give --resume"
                        .formatted(relatives.getFirst().name()));
              }
              List<Write> fresh =
                  takedowns.stream().filter(write -> lacking.contains(write.id())).toList();
              var hold =
                  new HoldIds(
                      tokens.getAsLong(),
                      members.stream().map(CollectionEntry::id).toList(),
                      lacking.stream().map(RestoredTakedowns::digestOf).sorted().toList());
              long heldNanos = nanos.getAsLong();
              CompletableFuture<?> checked =
                  orders
                      .giveRepeatable(hold)
                      .thenCompose(
                          _ -> check.requireHarmlessTakedowns(catalog, relatives, idsOf(fresh)));
              return checked
                  .handle((_, refusal) -> refusal)
                  .thenCompose(
                      refusal ->
                          refusal == null
                              ? writeHeld(hold, fresh, heldNanos, terms)
                              : release(hold)
                                  .thenCompose(_ -> CompletableFuture.failedFuture(refusal)));
            });
  }

  /** If one may be half done, the hold is left to lapse, which has the lineage settled. */
  private CompletableFuture<Optional<Outcome>> writeHeld(
      HoldIds hold, List<Write> takedowns, long heldNanos, WriteTerms terms) {
    long leftNanos = Math.min(HOLD_NANOS, terms.timeoutNanos()) - (nanos.getAsLong() - heldNanos);
    CompletableFuture<List<Outcome>> written =
        leftNanos > 0
            ? documents.write(takedowns, WriteTerms.within(leftNanos).onBehalfOf(terms.requester()))
            : completedFuture(
                List.of(
                    new Outcome.Refused(
                        Outcome.Reason.OVERLOADED, "the takedowns were not checked in time")));
    return written.thenCompose(
        outcomes -> {
          Optional<Outcome> failed =
              outcomes.stream().filter(each -> !(each instanceof Outcome.Written)).findFirst();
          return outcomes.stream().anyMatch(Outcome.Unknown.class::isInstance)
              ? completedFuture(failed)
              : release(hold).thenApply(_ -> failed);
        });
  }

  private CompletableFuture<Boolean> release(HoldIds hold) {
    return orders
        .giveRepeatable(new ReleaseIds(hold.token()))
        .handle((_, failure) -> failure == null);
  }

  private static List<String> idsOf(List<Write> writes) {
    return writes.stream().map(Write::id).toList();
  }
}
