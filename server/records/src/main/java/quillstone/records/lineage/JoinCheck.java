package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.EveryReplica;
import quillstone.control.state.Restoration;
import quillstone.control.state.Restore;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.listing.Selection;

/**
 * Refuses a join that a request only implies, if it would take down a live document. A join cannot
 * be undone, and two lineages may give one id to different documents. Thread-safe, and no call
 * blocks.
 */
public record JoinCheck(CollectionService.Means means) {
  private static final long READ_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int IDS_PER_READ = 250;

  /** A refusal, whose advice depends on the request. */
  private static final class Clash extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String harm;

    Clash(String harm, String ifUnrelated) {
      super(
          "%s. If an id means the same in both, join them first, with POST /A,B/_lineage. If they are unrelated, %s"
              .formatted(harm, ifUnrelated));
      this.harm = harm;
    }
  }

  /**
   * Fails with an {@link IllegalArgumentException} if an id that one of the lineages has taken down
   * is live in another, and with a 503 if it cannot tell.
   *
   * @param isCopy whether a document of a collection is known to be a copy, and may go. With no
   *     version, it holds only for one that the restore which asks may take any document from
   */
  public CompletableFuture<@Nullable Void> requireHarmless(
      CollectionCatalog catalog,
      Collection<Integer> lineages,
      BiPredicate<CollectionEntry, Version> isCopy) {
    // One that has not opened has no document, and no takedown of its own.
    List<CollectionEntry> members =
        catalog.entries().stream()
            .filter(each -> lineages.contains(each.lineage()))
            .filter(each -> each.phase() != CollectionEntry.Phase.OPENING)
            .toList();
    CompletableFuture<@Nullable Void> steps = completedFuture(null);
    for (CollectionEntry source : members) {
      List<CollectionEntry> exposed =
          members.stream()
              .filter(each -> each.isListed() && each.lineage() != source.lineage())
              .filter(each -> !isCopy.test(each, Version.NONE))
              .toList();
      if (isAwaitingTakedowns(source) && !isCopy.test(source, Version.NONE) && !exposed.isEmpty()) {
        return CompletableFuture.failedFuture(new CompletionException(unwritten(source)));
      }
      if (!exposed.isEmpty()) {
        steps =
            steps
                .thenCompose(_ -> anyMayHaveDocuments(exposed))
                .thenCompose(any -> any ? hearAll(source) : CompletableFuture.allOf())
                .thenCompose(_ -> walk(source, new Key(source.id(), ""), exposed, isCopy));
      }
    }
    return steps;
  }

  /**
   * The same for takedowns that a restore brings to these collections. One that their lineage has
   * already, even half done, does no further harm.
   */
  public CompletableFuture<@Nullable Void> requireHarmlessTakedowns(
      CollectionCatalog catalog, List<CollectionEntry> exposed, List<String> takenDown) {
    CompletableFuture<@Nullable Void> steps = completedFuture(null);
    for (CollectionEntry holder : exposed) {
      if (holder.isListed()) {
        for (List<String> ids :
            takenDown.stream().gather(Gatherers.windowFixed(IDS_PER_READ)).toList()) {
          steps = steps.thenCompose(_ -> requireNoNewLoss(ids, holder, catalog));
        }
      }
    }
    return steps;
  }

  /** Those of the ids that the collection has not taken down, in order. */
  CompletableFuture<Set<String>> notTakenDownIn(List<String> ids, CollectionEntry member) {
    var lacking = new LinkedHashSet<String>();
    CompletableFuture<Void> steps = CompletableFuture.allOf();
    for (List<String> some : ids.stream().gather(Gatherers.windowFixed(IDS_PER_READ)).toList()) {
      steps =
          steps
              .thenCompose(_ -> read(some, member))
              .thenAccept(
                  found ->
                      found.stream()
                          .filter(held -> !held.version().takenDown())
                          .forEach(held -> lacking.add(held.key().id())));
    }
    return steps.thenApply(_ -> lacking);
  }

  /**
   * A new collection joins the lineages that its name, its aliases and its predecessor had. The
   * creation gets the revision at which each was checked.
   */
  static CompletableFuture<CollectionEntry> createIfHarmless(
      ImpliedJoins joins,
      CollectionCatalog catalog,
      String name,
      CollectionAdmin.Purpose purpose,
      Function<Map<Integer, Long>, CompletableFuture<CollectionEntry>> creation) {
    Stream<Integer> former =
        Stream.concat(
                Stream.of(name, purpose.predecessor()),
                purpose.aliases().stream().map(Alias.Add::alias))
            .flatMap(each -> Stream.ofNullable(catalog.formerNames().get(each)));
    Stream<Integer> present =
        catalog.byName().getOrDefault(purpose.predecessor(), List.of()).stream()
            .map(CollectionEntry::lineage);
    Map<Integer, Long> seen = new TreeMap<>();
    Stream.concat(former, present).forEach(each -> seen.put(each, catalog.revisionOf(each)));
    for (CollectionEntry member : catalog.entries()) {
      if (!purpose.restoring()
          && seen.containsKey(member.lineage())
          && joins.check().takesDownUnchecked(member, catalog)) {
        return CompletableFuture.failedFuture(new CompletionException(unwritten(member)));
      }
    }
    return joins
        .make(catalog, seen.keySet(), () -> creation.apply(seen))
        .exceptionally(
            failure -> {
              throw failure.getCause() instanceof Clash clash
                  ? new Clash(
                      clash.harm,
                      "give the index another name, or create it without its aliases and add them with POST /_aliases?lineage=separate")
                  : new CompletionException(failure.getCause());
            });
  }

  private CompletableFuture<Void> hearAll(CollectionEntry source) {
    return EveryReplica.hear(
        source,
        means.documents().apply(source),
        EveryReplica.PATIENCE_NANOS,
        "takes down a document of the lineage that this would join it to (if an id means the same in both, POST /A,B/_lineage joins them unchecked)");
  }

  /** What an empty collection is given from here on counts as put after the join. */
  private CompletableFuture<Boolean> anyMayHaveDocuments(List<CollectionEntry> holders) {
    CompletableFuture<Boolean> any = completedFuture(false);
    for (CollectionEntry holder : holders) {
      any =
          any.thenCompose(
              soFar ->
                  soFar || isFilling(holder)
                      ? completedFuture(true)
                      : mayHaveDocuments(holder, new Key(holder.id(), "")));
    }
    return any.exceptionally(_ -> true);
  }

  private CompletableFuture<Boolean> mayHaveDocuments(CollectionEntry holder, Key after) {
    return means
        .listings()
        .page(Selection.EVERYTHING, after, holder.id() + holder.spec().shardCount())
        .thenCompose(
            page -> {
              boolean any = page.changes().stream().anyMatch(it -> it.action() == Action.PUT);
              return any || page.next() == null
                  ? completedFuture(any)
                  : mayHaveDocuments(holder, page.next());
            });
  }

  private boolean isFilling(CollectionEntry holder) {
    Restoration restoration = means.controllers().state().restorationOf(holder.id());
    return restoration.running() && restoration.restore() != null;
  }

  private CompletableFuture<@Nullable Void> walk(
      CollectionEntry source,
      @Nullable Key after,
      List<CollectionEntry> exposed,
      BiPredicate<CollectionEntry, Version> isCopy) {
    if (after == null) {
      return completedFuture(null);
    }
    return means
        .listings()
        .page(Selection.TAKEDOWNS, after, source.id() + source.spec().shardCount())
        .exceptionally(
            _ -> {
              throw unreadable(source);
            })
        .thenCompose(
            page -> {
              CompletableFuture<@Nullable Void> steps = completedFuture(null);
              for (List<String> ids :
                  page.changes().stream()
                      .map(change -> change.key().id())
                      .gather(Gatherers.windowFixed(IDS_PER_READ))
                      .toList()) {
                for (CollectionEntry holder : exposed) {
                  steps = steps.thenCompose(_ -> requireNoneLive(ids, source, holder, isCopy));
                }
              }
              return steps.thenCompose(_ -> walk(source, page.next(), exposed, isCopy));
            });
  }

  private CompletableFuture<@Nullable Void> requireNoneLive(
      List<String> ids,
      CollectionEntry source,
      CollectionEntry holder,
      BiPredicate<CollectionEntry, Version> isCopy) {
    return atRiskIn(holder, ids)
        .thenAccept(
            found -> {
              for (Change held : found) {
                if (held.action() != Action.PUT || !isCopy.test(holder, held.version())) {
                  throw source.isStage()
                      ? lossByRestore(held, holder)
                      : new Clash(
                          "this would join two lineages, and take down %s for good, since that id is taken down in %s"
                              .formatted(describe(held, holder), describe(source)),
                          "add ?lineage=separate, or to a restore --lineage separate");
                }
              }
            });
  }

  private CompletableFuture<@Nullable Void> requireNoNewLoss(
      List<String> ids, CollectionEntry holder, CollectionCatalog catalog) {
    CompletableFuture<List<Change>> atRisk = atRiskIn(holder, ids);
    for (CollectionEntry relative : catalog.membersOf(holder.lineage())) {
      atRisk = atRisk.thenCompose(some -> withoutTakenDown(some, relative));
    }
    return atRisk.thenAccept(
        some -> {
          if (!some.isEmpty()) {
            throw lossByRestore(some.getFirst(), holder);
          }
        });
  }

  private static IllegalArgumentException lossByRestore(Change held, CollectionEntry holder) {
    return new IllegalArgumentException(
        "this would take down %s for good, since the backup or its list has taken that id down, and the restored index shares its takedowns. If they are to hold there too, add --copy-of %s, or first give the list to `quillstone takedown --file` there. If not, as after a drill, restore into a new index with --lineage separate"
            .formatted(describe(held, holder), holder.name()));
  }

  private CompletableFuture<List<Change>> withoutTakenDown(
      List<Change> some, CollectionEntry member) {
    return notTakenDownIn(some.stream().map(held -> held.key().id()).toList(), member)
        .thenApply(ids -> some.stream().filter(held -> ids.contains(held.key().id())).toList());
  }

  private CompletableFuture<List<Change>> read(List<String> ids, CollectionEntry holder) {
    if (ids.isEmpty()) {
      return completedFuture(List.of());
    }
    return means
        .documents()
        .apply(holder)
        .getWithoutSources(ids, READ_NANOS)
        .thenCompose(
            outcomes -> {
              CollectionEntry now = means.controllers().state().catalog().ownerOf(holder.id());
              return now != null
                      && now.revision() != holder.revision()
                      && outcomes.stream().anyMatch(Outcome::isIndexChanged)
                  ? read(ids, now)
                  : completedFuture(outcomes.stream().map(each -> foundIn(each, holder)).toList());
            });
  }

  private static Change foundIn(Outcome outcome, CollectionEntry holder) {
    if (outcome instanceof Outcome.Found(Change held)) {
      return held;
    }
    throw unreadable(holder);
  }

  /** What it has of those ids that have a document, or may yet get one from its restore. */
  private CompletableFuture<List<Change>> atRiskIn(CollectionEntry holder, List<String> ids) {
    boolean filling = isFilling(holder);
    return read(ids, holder)
        .thenApply(
            found ->
                found.stream()
                    .filter(
                        held ->
                            held.action() == Action.PUT || (filling && !held.version().takenDown()))
                    .toList());
  }

  private static String describe(Change held, CollectionEntry holder) {
    return "the document [%s] %s [%s]"
        .formatted(
            held.key().id(),
            held.action() == Action.PUT ? "of" : "that a restore may bring to",
            holder.name());
  }

  /** A restore that is bound later has the controllers give the join up. */
  private boolean isAwaitingTakedowns(CollectionEntry member) {
    Restoration restoration = means.controllers().state().restorationOf(member.id());
    return member.isListed() && restoration.restore() != null && restoration.mayLackTakedowns();
  }

  /**
   * Whether its restore writes takedowns with no stage, as it does while it has no relative. One
   * that is on an absent replica alone would remove a newcomer's later document.
   */
  private boolean takesDownUnchecked(CollectionEntry member, CollectionCatalog catalog) {
    Restore restore = means.controllers().state().restorationOf(member.id()).restore();
    return restore != null && isAwaitingTakedowns(member) && restore.openStageIn(catalog) == null;
  }

  private static ApiException unwritten(CollectionEntry member) {
    return new ApiException(
        503,
        "unavailable_shards_exception",
        "this would join two lineages, and the restore of %s has yet to write its takedowns: send the request again once it has"
            .formatted(describe(member)));
  }

  private static ApiException unreadable(CollectionEntry member) {
    return new ApiException(
        503,
        "unavailable_shards_exception",
        "this would join two lineages, and %s could not be read to see what that would take down: send the request again"
            .formatted(describe(member)));
  }

  private static String describe(CollectionEntry member) {
    return member.isListed() ? "[" + member.name() + "]" : "a deleted index";
  }
}
