package quillstone.records.reindex;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.NameGate;
import quillstone.http.ApiException;
import quillstone.model.document.Key;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Scope;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.ListedDocuments;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

/**
 * Gives a {@linkplain Copy#isWatched watched} copy all that its source had when the watch began, or
 * finds that it cannot. {@link FollowedDocuments} sees to the rest. It blocks.
 *
 * @param patienceNanos for how long it may get nowhere
 * @param wanted asked before each page
 */
record CatchUp(
    CollectionService collections,
    Indices indices,
    Listings listings,
    long patienceNanos,
    BooleanSupplier wanted) {
  /** Throws unless the target then lacks nothing. */
  void run(Copy edge) {
    CatchUpRule rule = CatchUpRule.of(collections.catalog(), edge);
    if (edge.unsure() && !edge.whole()) {
      throw refusal(
          "[%s] is no plain copy of [%s], and may lack some of its writes: stop those, and reindex into a new index while all its replicas are up"
              .formatted(rule.target().name(), rule.source().name()));
    }
    var terms = new CollectionAdmin.Terms(patienceNanos, Requester.INSIDE);
    if (!collections.publish(List.of(edge.source(), edge.target()), terms).join()) {
      throw unavailable(
          "a shard of [%s] or [%s] has no majority in reach"
              .formatted(rule.source().name(), rule.target().name()));
    }
    boolean level = level(listings, rule.source().spec());
    walk(edge, rule.source(), rule.target(), toList(edge), rule, rule);
    if (edge.scope() == Scope.MIXED) {
      DocumentCopier.Rule backwards =
          (held, original) -> {
            rule.requireNoLeftover(original, held);
            return null;
          };
      walk(edge, rule.target(), rule.source(), Listings.Changes.ALL, backwards, rule);
    }
    if (level) {
      var _ =
          collections.give(AdvanceCopy.of(edge, AdvanceCopy.Step.LEVEL), Requester.INSIDE).join();
    }
  }

  /** Unless this succeeds, one replica may have a write that spreads only after a walk. */
  static boolean level(Listings listings, CollectionSpec source) {
    var level = new AtomicBoolean(true);
    JobProgress.inParallel(
        source.shardCount(),
        shard -> {
          if (level.get() && !listings.level(source.firstShard() + shard).join()) {
            level.set(false);
          }
        });
    return level.get();
  }

  static Listings.Changes toList(Copy edge) {
    if (edge.unsure() || edge.scope() == Scope.MIXED) {
      return Listings.Changes.ALL;
    }
    return new Listings.Changes(edge.scope() == Scope.RECENT ? edge.since() : 0, edge.target());
  }

  private void walk(
      Copy edge,
      CollectionEntry from,
      CollectionEntry to,
      Listings.Changes listed,
      DocumentCopier.Rule choice,
      CatchUpRule rule) {
    Function<CollectionCatalog, DocumentCopier.Rule> whileWatched =
        catalog -> {
          if (!CatchUpRule.of(catalog, edge).edge().continues(edge)) {
            throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
          }
          return choice;
        };
    JobProgress.inParallel(
        from.spec().shardCount(),
        shard -> {
          for (Key after = new Key(from.id() + shard, ""); after != null; ) {
            if (!wanted.getAsBoolean()) {
              throw unavailable("the time is up");
            }
            Page page = ListedDocuments.read(listings, listed, after, retries());
            new DocumentCopier(
                    DocumentCopier.allOf(collections, from.id()),
                    IndexBinding.byIdentity(indices, to),
                    () -> whileWatched.apply(collections.catalog()),
                    (id, cause) -> {
                      throw refusal(rule.explain(id, cause));
                    },
                    retries())
                .compare(page.changes().stream().map(change -> change.key().id()).toList());
            after = page.next();
          }
        });
  }

  private Retries retries() {
    return new Retries(patienceNanos, true);
  }

  static ApiException unavailable(String why) {
    return new ApiException(503, "unavailable_shards_exception", why);
  }

  private static ApiException refusal(String why) {
    return ApiException.badRequest(NameGate.waivable(why));
  }
}
