package quillstone.records.jobs;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/** A job's walk over all that an index stores, deletion records too. It blocks. */
public record ListedDocuments(Listings listings, IndexBinding source, JobProgress job) {
  /** One page of {@link Listings#changed}, tried until it comes. */
  public static Page read(Listings listings, Listings.Changes wanted, Key after, Retries retries) {
    while (true) {
      try {
        return listings.changed(wanted, after).join();
      } catch (CompletionException e) {
        retries.pause(
            new ApiException(
                503,
                "unavailable_shards_exception",
                String.valueOf(requireNonNull(e.getCause()).getMessage())));
      }
    }
  }

  /** Gives the pages of every shard, on several threads, while they are wanted. */
  public static void eachPage(
      Listings listings,
      CollectionSpec spec,
      Listings.Changes listed,
      Supplier<Retries> retries,
      BooleanSupplier wanted,
      Consumer<List<Change>> action) {
    JobProgress.inParallel(
        spec.shardCount(),
        shard -> {
          for (Key after = new Key(spec.firstShard() + shard, "");
              after != null && wanted.getAsBoolean(); ) {
            Page page = read(listings, listed, after, retries.get());
            action.accept(page.changes());
            after = page.next();
          }
        });
  }

  /** Gives each id once, in batches, on several threads, for as long as the job goes on. */
  public void walk(int batchSize, Consumer<List<Change>> action) {
    CollectionSpec spec = source.first().spec();
    new SettledWalk(source, job)
        .once(
            () ->
                job.inParts(
                    spec.shardCount(),
                    shard -> {
                      Key after = new Key(spec.firstShard() + shard, "");
                      while (after != null && job.awaitTurn(batchSize)) {
                        after = givePage(after, batchSize, action);
                      }
                    }));
  }

  /**
   * Gives where to go on. What the throttle holds back is read again later, so that a slow job
   * neither takes up room nor copies old text.
   */
  private @Nullable Key givePage(Key after, int batchSize, Consumer<List<Change>> action) {
    try (PageRoom.Lease lease = job.means().sources().enter()) {
      if (job.isOver()) {
        return null;
      }
      Page page = read(listings, Listings.Changes.ALL, after, job.retries());
      List<Change> changes = page.changes();
      lease.hold(changes.stream().mapToLong(MatchReader::bytesOf).sum());
      // A listing is bound to no revision, but it has brought this node's catalog up to date.
      var _ = source.current();
      int end = 0;
      do {
        int start = end;
        int documents = 0;
        for (; end < changes.size() && (documents < batchSize || !isPut(changes.get(end))); end++) {
          documents += isPut(changes.get(end)) ? 1 : 0;
        }
        job.admit(documents, batchSize);
        action.accept(changes.subList(start, end));
      } while (end < changes.size() && job.takeTurnIfDue(batchSize));
      lease.progressed();
      return end == changes.size() ? page.next() : changes.get(end - 1).key();
    }
  }

  private static boolean isPut(Change change) {
    return change.action() == Action.PUT;
  }
}
