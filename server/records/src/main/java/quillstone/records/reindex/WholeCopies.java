package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.AliasApi;
import quillstone.api.index.Indices;
import quillstone.control.state.AliasChange;
import quillstone.control.state.CollectionCommand;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyOrigin.Stage;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.ListedDocuments;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/**
 * Makes whole copies of collections, and brings one up to date when an alias moves to it.
 * Thread-safe.
 */
public record WholeCopies(CollectionService collections, Indices indices, Listings listings)
    implements AliasApi.Switch {
  static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(Retries.PATIENCE_NANOS, Requester.INSIDE);

  private static final String OVERTAKEN = "another reindex or alias change has overtaken this one";

  /** A deletion record that has a version is copied too, since it keeps older puts out. */
  void copy(
      IndexBinding source,
      IndexBinding named,
      int batchSize,
      JobProgress job,
      Function<IndexBinding, DocumentCopier> copiers) {
    CollectionEntry target = named.current().entry();
    CopyOrigin origin = begin(source.first().entry(), target);
    fence(target, origin);
    IndexBinding copy =
        named.requiring(now -> requireNonNull(now.origin()).since() == origin.since(), OVERTAKEN);
    new ListedDocuments(listings, source, job)
        .walk(
            batchSize,
            changes ->
                copiers
                    .apply(copy)
                    .copyListed(
                        changes.stream()
                            .filter(
                                change ->
                                    change.action() == Action.PUT
                                        || (change.action() == Action.DELETE
                                            && change.version().external() != 0))
                            .toList()));
    if (origin.stage() == Stage.COPYING && !job.isOver()) {
      var _ = track(target, origin.source(), Stage.COPIED, origin);
    }
  }

  private CopyOrigin begin(CollectionEntry source, CollectionEntry target) {
    CopyOrigin origin = target.origin();
    if (origin == null || origin.source() != source.id()) {
      return track(target, source.id(), Stage.COPYING, origin);
    }
    CopyOrigin back = indices.known().latestOf(source).entry().origin();
    boolean swapped = back != null && back.since() == origin.since();
    if (swapped && !target.aliases().isEmpty()) {
      throw ApiException.badRequest(
          "[%s] has been swapped with [%s] and is in service, so this would undo what has been written to it since. To bring some documents back, choose them by [source.query]"
              .formatted(target.name(), source.name()));
    }
    return origin;
  }

  @Override
  public CompletableFuture<Boolean> change(
      List<Alias.Action> actions, boolean separate, boolean catchUp, CollectionAdmin.Terms terms) {
    return CompletableFuture.supplyAsync(
        () -> {
          var change = new AliasChange(collections.catalog(), actions, Long.MAX_VALUE);
          List<CollectionEntry> copies = change.copiesTakingOver();
          if (catchUp) {
            requireNoLeap(change);
          } else {
            // An earlier try of this swap may still be copying.
            copies.forEach(this::stopFollowing);
          }
          var following = new TreeMap<Integer, Long>();
          try {
            for (CollectionEntry copy : catchUp ? copies : List.<CollectionEntry>of()) {
              following.put(copy.id(), catchUp(copy));
            }
            return collections
                .rename(new CollectionCommand.Rename(actions, separate, following), terms)
                .join();
          } finally {
            copies.forEach(this::stopFollowing);
          }
        },
        Indices.OFF_LOOP);
  }

  private static void requireNoLeap(AliasChange change) {
    List<AliasChange.Leap> leaps = change.leaps();
    if (!leaps.isEmpty()) {
      throw refusal(
          "[%s] is no direct copy of [%s], and may lack its latest writes: reindex that into a new index"
              .formatted(leaps.getFirst().to().name(), leaps.getFirst().from().name()));
    }
  }

  /** Gives the revision since which the copy has been following. */
  private long catchUp(CollectionEntry copy) {
    CopyOrigin last = requireNonNull(copy.origin());
    if (last.stage() == Stage.COPYING) {
      throw refusal(
          "the reindex into [%s] has not ended well: wait for it, or run it again"
              .formatted(copy.name()));
    }
    CopyOrigin origin =
        last.stage() == Stage.FOLLOWING ? last : track(copy, last.source(), Stage.FOLLOWING, last);
    fence(copy, origin);
    CollectionEntry source = collections.catalog().ownerOf(origin.source());
    if (source == null) {
      throw ApiException.badRequest("an index has been deleted meanwhile");
    }
    var listener =
        new DocumentCopier.Listener() {
          @Override
          public void done(Change original, JobProgress.Count how) {}

          @Override
          public void failed(String id, ApiException cause) {
            throw refusal(
                "[%s] has been written to [%s] since the reindex, and does not fit [%s]: %s. Correct it"
                    .formatted(id, source.name(), copy.name(), cause.getMessage()));
          }
        };
    walk(
        source.spec(),
        origin.since(),
        changes ->
            new DocumentCopier(
                    DocumentCopier.allOf(collections, source.id()),
                    IndexBinding.byIdentity(indices, copy)
                        .requiring(now -> origin.equals(now.origin()), OVERTAKEN),
                    _ -> DocumentCopier::replacing,
                    listener,
                    new Retries())
                .copy(changes.stream().map(change -> change.key().id()).toList()));
    return origin.revision();
  }

  /** If this fails too, writes are only copied for longer than they need be. */
  private void stopFollowing(CollectionEntry copy) {
    CollectionEntry now = collections.catalog().ownerOf(copy.id());
    CopyOrigin origin = now == null ? null : now.origin();
    if (origin != null && origin.stage() == Stage.FOLLOWING) {
      var _ =
          collections
              .track(
                  new CollectionCommand.Track(
                      copy.id(), origin.source(), Stage.COPIED, origin.revision()))
              .exceptionally(_ -> ShardSet.EMPTY)
              .join();
    }
  }

  private CopyOrigin track(
      CollectionEntry copy, int source, Stage stage, @Nullable CopyOrigin last) {
    var _ =
        collections
            .track(
                new CollectionCommand.Track(
                    copy.id(), source, stage, last == null ? 0 : last.revision()))
            .join();
    return requireNonNull(indices.known().latestOf(copy).entry().origin());
  }

  private void fence(CollectionEntry copy, CopyOrigin origin) {
    if (!collections.publish(List.of(origin.source()), TERMS).join()) {
      throw new ApiException(
          503,
          "unavailable_shards_exception",
          "a shard of the source of [%s] has no majority in reach".formatted(copy.name()));
    }
  }

  private void walk(CollectionSpec source, long sinceView, Consumer<List<Change>> action) {
    JobProgress.inParallel(
        source.shardCount(),
        shard -> {
          for (Key after = new Key(source.firstShard() + shard, ""); after != null; ) {
            Page page = ListedDocuments.read(listings, sinceView, after);
            action.accept(page.changes());
            after = page.next();
          }
        });
  }

  private static ApiException refusal(String why) {
    return ApiException.badRequest(
        why + ", or add ?catch_up=false to move the alias to the index as it is");
  }
}
