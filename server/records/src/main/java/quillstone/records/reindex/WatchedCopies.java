package quillstone.records.reindex;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.http.ApiException;
import quillstone.model.document.Requester;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;
import quillstone.records.jobs.ByQueryApi;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

/**
 * Does for a job's searches what {@link FollowedDocuments} does for reads by id. A write that was
 * never acknowledged can hide a match in the source, behind the walk of a swap, and nothing tells
 * the job which id that is. So the job outwaits the swap, or has the copy catch up once more, or
 * makes the swap begin again. Thread-safe, and it blocks.
 */
public final class WatchedCopies implements ByQueryApi.Copies {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final CollectionService collections;
  private final Indices indices;
  private final Listings listings;

  /** By each watch's revision, how long jobs may still wait for it. */
  private final Map<Long, Retries> patiences = new ConcurrentHashMap<>();

  public WatchedCopies(CollectionService collections, Indices indices, Listings listings) {
    this.collections = collections;
    this.indices = indices;
    this.listings = listings;
  }

  @Override
  public void catchUp(int source, BooleanSupplier wanted) {
    CopyRecord copies = collections.catalog().copies();
    patiences
        .keySet()
        .removeIf(watch -> copies.edges().stream().noneMatch(edge -> edge.revision() == watch));
    for (Copy edge : copies.from(source).stream().filter(Copy::isWatched).toList()) {
      awaitFirstWalk(edge, wanted);
      if (stillWatched(edge).isPresent()) {
        walk(edge, wanted);
      }
    }
  }

  /** Two walks get in each other's way. The wait is bounded, since the swap's may have died. */
  private void awaitFirstWalk(Copy edge, BooleanSupplier wanted) {
    Retries patience = patiences.computeIfAbsent(edge.revision(), _ -> new Retries());
    while (stillWatched(edge).filter(now -> now.since() < now.revision()).isPresent()
        && patience.leftNanos() > 0
        && wanted.getAsBoolean()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** One at a time: a walk that ends leaves the next only what was written during the watch. */
  private synchronized void walk(Copy edge, BooleanSupplier wanted) {
    try {
      var catchUp = new CatchUp(collections, indices, listings, Retries.PATIENCE_NANOS, wanted);
      stillWatched(edge).ifPresent(catchUp::run);
    } catch (ApiException | CompletionException | IllegalArgumentException _) {
      if (wanted.getAsBoolean()) {
        var _ =
            collections
                .give(AdvanceCopy.of(edge, AdvanceCopy.Step.ABANDON), Requester.INSIDE)
                .join();
      }
    }
  }

  /** A watch that begins later has a walk of its own, which finds all that the job has seen. */
  private Optional<Copy> stillWatched(Copy edge) {
    return Optional.ofNullable(collections.catalog().copies().edge(edge.source(), edge.target()))
        .filter(now -> now.continues(edge));
  }
}
