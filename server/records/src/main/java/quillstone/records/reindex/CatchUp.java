package quillstone.records.reindex;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import quillstone.api.index.EveryReplica;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.NameGate;
import quillstone.http.ApiException;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Scope;
import quillstone.model.schema.CopyRecord;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.ListedDocuments;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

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
    if (!outranksStrandedWrites(rule, collections.catalog().copies())) {
      hearAll(rule.target());
    }
    boolean level = level(listings, rule.source().spec());
    walk(rule.source(), rule.target(), toList(edge), whileWatched(edge, rule), rule::explain);
    if (edge.scope() == Scope.MIXED) {
      DocumentCopier.Rule backwards =
          (held, original) -> {
            rule.requireNoLeftover(original, held);
            return null;
          };
      walk(
          rule.target(),
          rule.source(),
          Listings.Changes.ALL,
          whileWatched(edge, backwards),
          rule::explain);
    }
    if (level) {
      var _ =
          collections.give(AdvanceCopy.of(edge, AdvanceCopy.Step.LEVEL), Requester.INSIDE).join();
    }
  }

  /** Throws if the home lacks what a client has written to the guest itself. */
  void check(NameGate.Departure departure) {
    CatchUpRule rule = CatchUpRule.of(collections.catalog(), departure.toHome());
    hearAll(rule.target());
    walk(
        rule.source(),
        rule.target(),
        new Listings.Changes(departure.named(), -1),
        () -> rule.checkingClientsSince(departure.retired()),
        (id, _) ->
            "[%s] has been written to [%s] itself, and [%s] may lack that: write it alike in both"
                .formatted(id, rule.source().name(), rule.target().name()));
  }

  /** Throws if the two share an id. A deleted index may have had any. */
  void requireUnrelated(NameGate.Succession move) {
    CollectionEntry from = collections.catalog().ownerOf(move.from());
    CollectionEntry to = collections.catalog().ownerOf(move.to());
    if (to == null) {
      throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
    }
    walk(
        to,
        from != null && from.isListed() ? from : to,
        Listings.Changes.ALL,
        () -> CatchUpRule.sharingNoId(move.name(), to),
        (_, cause) -> String.valueOf(cause.getMessage()));
  }

  /**
   * Whether no copy that only an absent replica of the target has can do harm. Each is then of this
   * source's own version, so the walk writes over it with a later stamp unless it is still right.
   * It writes nothing for a takedown that another lineage has.
   */
  private static boolean outranksStrandedWrites(CatchUpRule rule, CopyRecord copies) {
    Copy edge = rule.edge();
    return rule.carries()
        && rule.source().lineage() == rule.target().lineage()
        && (edge.plain() || edge.begun() == 0)
        && copies.into(edge.target()).stream()
            .allMatch(other -> other.source() == edge.source() || other.isIdleSinceCatchUp());
  }

  private void hearAll(CollectionEntry target) {
    EveryReplica.hear(
            target,
            collections.documentsOf(target),
            patienceNanos,
            "would bring back an older version of a document")
        .join();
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
    return edge.unsure() || edge.preloaded() || edge.scope() != Scope.RECENT
        ? Listings.Changes.ALL
        : new Listings.Changes(edge.since(), -1);
  }

  private Supplier<DocumentCopier.Rule> whileWatched(Copy edge, DocumentCopier.Rule choice) {
    return () -> {
      if (!CatchUpRule.of(collections.catalog(), edge).edge().continues(edge)) {
        throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
      }
      return choice;
    };
  }

  private void walk(
      CollectionEntry from,
      CollectionEntry to,
      Listings.Changes listed,
      Supplier<DocumentCopier.Rule> rules,
      BiFunction<String, ApiException, String> explain) {
    ListedDocuments.eachPage(
        listings,
        from.spec(),
        listed,
        this::retries,
        this::requireWanted,
        changes ->
            new DocumentCopier(
                    DocumentCopier.allOf(collections, from.id()),
                    IndexBinding.byIdentity(indices, to),
                    rules,
                    (id, cause) -> {
                      throw refusal(explain.apply(id, cause));
                    },
                    retries())
                .compare(changes.stream().map(change -> change.key().id()).toList()));
  }

  /** A walk that ended early must not pass for a whole one. */
  private boolean requireWanted() {
    if (!wanted.getAsBoolean()) {
      throw unavailable("the time is up");
    }
    return true;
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
