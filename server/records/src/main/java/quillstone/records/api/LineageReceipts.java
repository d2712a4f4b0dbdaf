package quillstone.records.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.api.index.Indices;
import quillstone.control.state.ClusterState;
import quillstone.control.state.UnpurgedShards;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.lineage.ClearedShards;

/**
 * Makes receipts speak for their whole lineage. A stored one says erased for good of the members
 * that it names, but a collection that is joined later may still have the text. Thread-safe.
 */
public record LineageReceipts(
    Supplier<ClusterState> states, Function<CollectionEntry, Documents> documents) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int IDS_PER_READ = 250;

  /**
   * Completes once the takedowns, which one replica has listed, are as safe as acknowledged ones in
   * every member. It fails with an {@link ApiException} otherwise.
   */
  public CompletableFuture<Void> finish(CollectionEntry listed, List<Change> takedowns) {
    CollectionEntry own = states.get().catalog().ownerOf(listed.id());
    if (own == null || takedowns.isEmpty()) {
      return completedFuture(null);
    }
    List<Write> again =
        takedowns.stream()
            .map(
                takedown ->
                    new Write(
                        Action.TAKEDOWN,
                        takedown.key().id(),
                        takedown.version().external(),
                        takedown.body()))
            .toList();
    return documents
        .apply(own)
        .write(again, READ_NANOS)
        .thenAccept(
            outcomes -> {
              if (outcomes.stream().anyMatch(Outcome::isIndexChanged)) {
                throw Indices.changed();
              }
              if (!outcomes.stream().allMatch(Outcome.Written.class::isInstance)) {
                throw new ApiException(
                    503,
                    "unavailable_shards_exception",
                    "recent takedowns were not confirmed in time by a majority of their shard in every index of the lineage. `quillstone receipts --incomplete` exports them unsigned");
              }
            });
  }

  /** Whether another member has a document with the id. Empty if one that may cannot be read. */
  CompletableFuture<Optional<Boolean>> isLiveElsewhere(
      CollectionEntry read, String id, long nanos) {
    CompletableFuture<Optional<Boolean>> live = completedFuture(Optional.of(false));
    for (CollectionEntry other : states.get().catalog().heirsOf(read.lineage())) {
      if (other.id() != read.id() && other.isOpen()) {
        live =
            live.thenCombine(
                documents.apply(other).getWithoutSources(List.of(id), nanos),
                (soFar, outcomes) -> {
                  if (!(outcomes.getFirst() instanceof Outcome.Found(Change theirs))) {
                    return soFar.filter(known -> known);
                  }
                  return switch (theirs.action()) {
                    case PUT -> Optional.of(true);
                    case DELETE -> soFar;
                    // That read has spread it, so another try finds the receipt.
                    case TAKEDOWN -> throw Indices.changed();
                  };
                });
      }
    }
    return live;
  }

  /**
   * Gives the changes, which were just read from the collection, as clients are shown them. A
   * receipt that {@linkplain ClearedShards speaks for} the whole lineage stays as it is. Any other
   * is erased as late as the last member's, or not at all if that is not known.
   */
  public CompletableFuture<List<Change>> qualify(CollectionEntry read, List<Change> changes) {
    ClusterState state = states.get();
    CollectionEntry own = state.catalog().ownerOf(read.id());
    if (own == null) {
      return completedFuture(changes.stream().map(LineageReceipts::reopened).toList());
    }
    List<CollectionEntry> others =
        state.catalog().membersOf(own.lineage()).stream()
            .filter(member -> member.id() != own.id())
            .toList();
    boolean mayHideText = mayHideText(state, own);
    if (others.isEmpty() && !mayHideText) {
      return completedFuture(changes);
    }
    ShardSet needed = ClearedShards.neededIn(state, own.lineage());
    int[] places =
        IntStream.range(0, changes.size())
            .filter(i -> saysErased(changes.get(i)))
            .filter(i -> !ClearedShards.of(changes.get(i)).containsAll(needed))
            .toArray();
    List<Change> outgrown = IntStream.of(places).mapToObj(changes::get).toList();
    CompletableFuture<List<Change>> steps =
        completedFuture(
            mayHideText ? outgrown.stream().map(LineageReceipts::reopened).toList() : outgrown);
    for (CollectionEntry other : others) {
      steps =
          steps.thenCompose(soFar -> compare(documents.apply(other), new ArrayList<>(soFar), 0));
    }
    return steps.thenApply(
        compared -> {
          var shown = new ArrayList<>(changes);
          for (int i = 0; i < places.length; i++) {
            shown.set(places[i], compared.get(i));
          }
          return shown;
        });
  }

  /**
   * Whether a member that cannot be asked, being deleted or new to the takedowns, may have some.
   */
  private static boolean mayHideText(ClusterState state, CollectionEntry own) {
    return state.catalog().unsettled().contains(own.lineage())
        || !UnpurgedShards.of(own.lineage(), state).isEmpty();
  }

  private static CompletableFuture<List<Change>> compare(
      Documents other, List<Change> changes, int from) {
    int[] places =
        IntStream.range(from, changes.size())
            .filter(i -> saysErased(changes.get(i)))
            .limit(IDS_PER_READ)
            .toArray();
    if (places.length == 0) {
      return completedFuture(changes);
    }
    return other
        .getWithoutSources(
            IntStream.of(places).mapToObj(i -> changes.get(i).key().id()).toList(), READ_NANOS)
        .thenCompose(
            outcomes -> {
              for (int i = 0; i < places.length; i++) {
                if (!(outcomes.get(i) instanceof Outcome.Found(Change theirs))) {
                  changes.subList(places[i], changes.size()).replaceAll(LineageReceipts::reopened);
                  return completedFuture(changes);
                }
                changes.set(places[i], later(changes.get(places[i]), theirs));
              }
              return compare(other, changes, places[places.length - 1] + 1);
            });
  }

  private static Change later(Change own, Change theirs) {
    if (!saysErased(theirs)) {
      return reopened(own);
    }
    Instant erased = requireNonNull(Receipt.parse(theirs.body()).erased());
    return erased.isAfter(Receipt.parse(own.body()).erased()) ? dated(own, erased) : own;
  }

  private static Change reopened(Change change) {
    return saysErased(change) ? dated(change, null) : change;
  }

  private static Change dated(Change takedown, @Nullable Instant erased) {
    Write write = Receipt.parse(takedown.body()).withErased(erased).takedown(takedown.key().id());
    return new Change(
        takedown.key(),
        new Version(true, write.externalVersion(), takedown.version().stamp()),
        write.body());
  }

  private static boolean saysErased(Change change) {
    return change.version().hasClosedReceipt();
  }
}
