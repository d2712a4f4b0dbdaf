package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import quillstone.api.index.Indices;
import quillstone.control.CollectionOrders;
import quillstone.control.ControlClient;
import quillstone.control.state.AliasChange;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.RestoredCopies;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Requester;
import quillstone.model.document.Version;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Standby;
import quillstone.model.search.Gate;
import quillstone.model.search.Searches;
import quillstone.model.store.CollectionAccess;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Selection;

/** A coordinator's collections: the way to each, and the changes to them. Thread-safe. */
public final class CollectionService implements CollectionAccess, CollectionAdmin {
  /** Whose a call on a collection's documents is. */
  public enum Entrance {
    CLIENT,
    /** The node's own, as when it fills a copy. */
    NODE,
    /** The same, where a takedown is to wait for no standby. */
    ON_SITE
  }

  /** Puts a collection's gates together. Some are of packages that use this one. */
  public interface Path {
    Documents of(CollectionService service, CollectionEntry collection, Entrance entrance);
  }

  /**
   * What it uses of its coordinator.
   *
   * @param documents each collection's own, which reach no other
   * @param clock only dates new collections
   * @param offLoop runs the checks of mappings and templates, which may take long
   */
  public record Means(
      ControlClient controllers,
      Function<CollectionEntry, Documents> documents,
      Path path,
      Function<ShardSet, Searches> searches,
      Gate gate,
      Listings listings,
      StandbyLinks standbys,
      InstantSource clock,
      Executor offLoop) {}

  private static final long FENCE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long HEARING_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LEVEL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Loop loop;
  private final Means means;
  private final LineageSteward steward;
  private final MappingEdits mappingEdits;
  private final ImpliedJoins joins;
  private final Indices indices;

  /** Once the node has joined. */
  public CollectionService(Loop loop, NodeId self, Means means) {
    this.loop = loop;
    this.means = means;
    var orders = new CollectionOrders(means.controllers, Requester.INSIDE);
    mappingEdits = new MappingEdits(loop, means.offLoop, orders);
    joins = ImpliedJoins.start(loop, self, means);
    steward =
        LineageSteward.start(
            loop,
            self,
            new LineageSteward.Means(orders, means.documents, means.listings, means.standbys));
    indices = new Indices(this);
  }

  @Override
  public CollectionCatalog catalog() {
    return means.controllers.state().catalog();
  }

  @Override
  public CompletableFuture<CollectionCatalog> latest(long timeoutNanos) {
    return means.controllers.read(timeoutNanos).thenApply(_ -> catalog());
  }

  @Override
  public Documents documentsOf(CollectionEntry collection) {
    return documentsOf(collection, Entrance.NODE);
  }

  public Documents documentsOf(CollectionEntry collection, Entrance entrance) {
    return means.path.of(this, collection, entrance);
  }

  /** The names, as they lead to the node's own entrance. */
  public Indices indices() {
    return indices;
  }

  public Means means() {
    return means;
  }

  public FinishedTakedowns finished() {
    return steward.finisher().finished();
  }

  public long nanos() {
    return loop.nanos();
  }

  @Override
  public Searches searchesOf(CollectionEntry collection) {
    return means.searches.apply(collection.shards());
  }

  @Override
  public CompletableFuture<Void> remap(int id, UnaryOperator<Mapping> edit, long timeoutNanos) {
    return mappingEdits.submit(id, edit, timeoutNanos);
  }

  @Override
  public CompletableFuture<Boolean> remapAll(
      List<Integer> ids, Function<CollectionEntry, Mapping> edit, Terms terms) {
    return mappingEdits.submit(ids, edit, terms).thenCompose(_ -> publish(ids, terms));
  }

  @Override
  public CompletableFuture<Boolean> publish(List<Integer> ids, Terms terms) {
    return new Call(terms).publish(ids);
  }

  @Override
  public CompletableFuture<Boolean> shut(List<Integer> ids, boolean shut, Terms terms) {
    var call = new Call(terms);
    return call.orders
        .give(new CollectionCommand.Shut(ids, shut))
        .thenCompose(_ -> call.publish(ids));
  }

  @Override
  public CompletableFuture<Boolean> keepTemplate(
      String name, String json, Consumer<CollectionCatalog> check, Terms terms) {
    return new TemplateEdit(new Call(terms).orders, means.offLoop, name, json, check).make();
  }

  @Override
  public CompletableFuture<Void> finishTakedowns(int id, WriteTerms terms) {
    return steward.finisher().finish(id, terms, Standby::required);
  }

  @Override
  public Gate gate() {
    return means.gate;
  }

  @Override
  public CompletableFuture<Boolean> create(CollectionSpec spec, Purpose purpose, Terms terms) {
    var call = new Call(terms);
    return call.requireNoneLeftBehind(spec.name())
        .thenCompose(
            _ ->
                JoinCheck.createIfHarmless(
                    joins,
                    catalog(),
                    spec.name(),
                    purpose,
                    seen -> {
                      call.progressed();
                      return call.orders.create(spec, purpose, seen, means.clock.millis());
                    }))
        .thenCompose(
            created -> call.await(List.of(created.id()), entry -> entry.phase() == Phase.OPENING));
  }

  @Override
  public CompletableFuture<Boolean> delete(List<Integer> ids, boolean separate, Terms terms) {
    return changeAliases(CollectionCommand.Rename.deleting(ids).actions(), separate, terms);
  }

  @Override
  public CompletableFuture<Boolean> join(List<Integer> ids, Terms terms) {
    return new Call(terms).join(ids);
  }

  @Override
  public CompletableFuture<Boolean> changeAliases(
      List<Alias.Action> actions, boolean separate, Terms terms) {
    return rename(new CollectionCommand.Rename(actions, separate), terms);
  }

  /** As {@link #changeAliases}. */
  public CompletableFuture<Boolean> rename(CollectionCommand.Rename rename, Terms terms) {
    List<Alias.Action> actions = rename.actions();
    var call = new Call(terms);
    return completedFuture(rename)
        .thenCompose(_ -> call.prepare(rename, call::checkAndJoin))
        .thenCompose(
            _ ->
                call.requireSettled(
                    actions.stream()
                        .filter(Alias.Add.class::isInstance)
                        .map(Alias.Action::collection)
                        .toList()))
        .thenCompose(_ -> call.finishTakedownsBefore(actions))
        .thenCompose(_ -> call.renameUnlessTakedownsStay(rename))
        .exceptionally(
            failure -> {
              throw call.explain(failure);
            });
  }

  /** Fails if lineages or backups stand in the way of the {@link #rename}. It changes nothing. */
  public CompletableFuture<?> rehearse(CollectionCommand.Rename rename, Terms terms) {
    return completedFuture(rename).thenCompose(_ -> new Call(terms).prepare(rename, this::check));
  }

  private CompletableFuture<?> check(CollectionCatalog catalog, List<Set<Integer>> unions) {
    return CompletableFuture.allOf(
        unions.stream()
            .map(
                union ->
                    new JoinCheck(means).requireHarmless(catalog, union, copiesIn(union, catalog)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Tells the very documents that a reindex brought from the other of two lineages. */
  private static BiPredicate<CollectionEntry, Version> copiesIn(
      Set<Integer> lineages, CollectionCatalog catalog) {
    return (holder, version) ->
        lineages.size() == 2
            && catalog.copies().into(holder.id()).stream()
                .filter(edge -> version.isCopiedFrom(edge.source()))
                .flatMap(edge -> Stream.ofNullable(catalog.ownerOf(edge.source())))
                .anyMatch(
                    source ->
                        source.lineage() != holder.lineage()
                            && lineages.contains(source.lineage()));
  }

  /** The controllers would say so too, but only after a join. */
  private void requireNoLaggingBackup(CollectionCommand.Rename rename) {
    String objection =
        new RestoredCopies(LineageIdentities.in(means.controllers.state())).objectionTo(rename);
    if (objection != null) {
      throw new IllegalArgumentException(objection);
    }
  }

  /** Whether this node already knows that the whole lineage has a member's takedown. */
  public boolean isKnownFinished(Change takedown) {
    return finished().has(takedown, catalog());
  }

  /**
   * Whether the standbys of a member's lineage have its takedown, which it sends them if in doubt.
   * Empty if there are none.
   */
  public CompletableFuture<Optional<Boolean>> confirmOffsite(Change takedown, long timeoutNanos) {
    List<Standby> standbys = catalog().standbysOf(takedown.key().shard());
    if (standbys.isEmpty() || isKnownFinished(takedown)) {
      return completedFuture(standbys.isEmpty() ? Optional.empty() : Optional.of(true));
    }
    var again = List.of(LineageDocuments.reopened(takedown.key().id(), takedown.body()));
    return means
        .standbys
        .giveAll(standbys, again, timeoutNanos)
        .thenApply(obstacle -> Optional.of(obstacle.isEmpty()));
  }

  public StandbyWatch standbys() {
    return steward.standbys();
  }

  /** As this node last heard. */
  public boolean isRestoring(int id) {
    return means.controllers.state().restorationOf(id).running();
  }

  public ImpliedJoins joins() {
    return joins;
  }

  /** Gives whether the collection, even a deleted one, answers in no earlier view than its own. */
  public CompletableFuture<Boolean> fence(int id, Terms terms) {
    return new Call(terms).fence(id);
  }

  /** Gives whether their lineages get settled, and never stand still for the whole timeout. */
  public CompletableFuture<Boolean> awaitSettled(List<Integer> ids, Terms terms) {
    return new Call(terms).awaitSettled(ids);
  }

  /** The same, where no standby is waited for. */
  public CompletableFuture<Boolean> awaitSettledHere(int id, long timeoutNanos) {
    return steward.settle(
        List.of(id), catalog -> !Call.isUnsettled(catalog, id), timeoutNanos, false);
  }

  /** Completes once this node's catalog has the change. */
  public CompletableFuture<ShardSet> give(CollectionCommand command, Requester requester) {
    return new CollectionOrders(means.controllers, requester).give(command);
  }

  /** Throws an {@link IllegalArgumentException} while the controllers keep no record of copies. */
  public void requireUpgraded(String before) {
    if (!isUpgraded()) {
      throw new IllegalArgumentException(
          "finish the upgrade before %s: a listed node last ran an older release, so start it with this one, or drain it"
              .formatted(before));
    }
  }

  @Override
  public boolean isUpgraded() {
    return means.controllers.state().featureVersion() >= FeatureVersion.PROVENANCE;
  }

  /** Gives the command unless the cluster is too old to keep a record of it. */
  public CompletableFuture<?> giveIfAt(int featureVersion, CollectionCommand command) {
    return means.controllers.state().featureVersion() < featureVersion
        ? completedFuture(command)
        : give(command, Requester.INSIDE);
  }

  private CompletableFuture<Boolean> anyTakedown(CollectionEntry collection, Key after) {
    return means
        .listings
        .page(Selection.TAKEDOWNS, after, collection.id() + collection.spec().shardCount())
        .thenCompose(
            page ->
                page.next() == null || !page.changes().isEmpty()
                    ? completedFuture(!page.changes().isEmpty())
                    : anyTakedown(collection, page.next()));
  }

  /**
   * One caller's change. The steps before it take as long as they make progress, since no other try
   * would be quicker. Those after it share the timeout, since they finish by themselves.
   */
  private final class Call {
    private final CollectionOrders orders;
    private final long timeoutNanos;
    private volatile long deadlineNanos;
    private volatile boolean joined;

    Call(Terms terms) {
      orders = new CollectionOrders(means.controllers, terms.requester());
      timeoutNanos = terms.timeoutNanos();
      deadlineNanos = loop.nanos() + timeoutNanos;
    }

    /** Gives the steps that follow the whole timeout. */
    void progressed() {
      deadlineNanos = loop.nanos() + timeoutNanos;
    }

    CompletableFuture<Boolean> join(List<Integer> ids) {
      return orders.give(new CollectionCommand.Join(ids)).thenCompose(_ -> awaitJoined(ids, false));
    }

    /** Goes on to the sets of lineages that are to be joined, if nothing else bars the change. */
    CompletableFuture<?> prepare(
        CollectionCommand.Rename rename,
        BiFunction<CollectionCatalog, List<Set<Integer>>, CompletableFuture<?>> joining) {
      if (rename.isOutdatedIn(catalog())) {
        throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
      }
      requireNoLaggingBackup(rename);
      boolean separate = rename.separate();
      CollectionCatalog catalog = catalog();
      var change = new AliasChange(catalog, rename.actions(), Long.MAX_VALUE);
      List<AliasChange.Move> moves = change.moves();
      CompletableFuture<?> steps = completedFuture(moves);
      var unions = new ArrayList<Set<Integer>>();
      for (AliasChange.Move move : separate ? List.<AliasChange.Move>of() : moves) {
        if (move.plain()) {
          unite(unions, List.of(move.from().getFirst(), move.to().getFirst()));
        } else {
          steps = steps.thenCompose(_ -> requireNoneLeftBy(move, catalog));
        }
      }
      if (!separate) {
        change.jointHeirs().forEach(heirs -> unite(unions, heirs));
      }
      if (unions.isEmpty()) {
        return steps;
      }
      requireUpgraded("an alias can join lineages");
      return steps.thenCompose(_ -> joining.apply(catalog, unions));
    }

    CompletableFuture<?> checkAndJoin(CollectionCatalog catalog, List<Set<Integer>> unions) {
      List<Integer> all = unions.stream().flatMap(union -> idsOf(catalog, union).stream()).toList();
      return checkAndJoin(catalog, unions, 0)
          .thenCompose(_ -> awaitSettled(all))
          .thenAccept(this::requireSettled);
    }

    /** Adds the lineages as one union, which takes in those that it overlaps. */
    private static void unite(List<Set<Integer>> unions, List<Integer> lineages) {
      var union = new TreeSet<>(lineages);
      unions.stream()
          .filter(other -> !Collections.disjoint(other, lineages))
          .forEach(union::addAll);
      unions.removeIf(union::containsAll);
      unions.add(union);
    }

    /** Checks the unions from this place on, and only then joins them all. */
    private CompletableFuture<Void> checkAndJoin(
        CollectionCatalog catalog, List<Set<Integer>> unions, int place) {
      if (place < unions.size()) {
        Set<Integer> union = unions.get(place);
        return joins.make(
            catalog,
            union,
            copiesIn(union, catalog),
            () -> checkAndJoin(catalog, unions, place + 1));
      }
      CompletableFuture<Void> steps = CompletableFuture.allOf();
      for (Set<Integer> union : unions) {
        List<Integer> ids = idsOf(catalog, union);
        var join = new CollectionCommand.JoinAsSeen(ids, catalog.revisionsOf(ids));
        steps = steps.thenCompose(_ -> orders.give(join)).thenRun(() -> joined = true);
      }
      return steps;
    }

    private static List<Integer> idsOf(CollectionCatalog catalog, Set<Integer> lineages) {
      return membersOf(catalog, List.copyOf(lineages)).stream().map(CollectionEntry::id).toList();
    }

    /** No name may pass from an index that has a takedown to one that lacks it. */
    CompletableFuture<?> finishTakedownsBefore(List<Alias.Action> actions) {
      CollectionCatalog catalog = catalog();
      var lineages = new HashSet<Integer>();
      CompletableFuture<?> steps = completedFuture(actions);
      for (Alias.Action action : actions) {
        CollectionEntry entry = catalog.ownerOf(action.collection());
        if (entry != null && mayMove(action, entry, catalog) && lineages.add(entry.lineage())) {
          steps =
              steps
                  .thenCompose(_ -> level(catalog.membersOf(entry.lineage())))
                  .thenCompose(
                      _ ->
                          steward
                              .finisher()
                              .finish(
                                  entry.id(),
                                  WriteTerms.within(timeoutNanos).patiently(),
                                  _ -> false))
                  .thenRun(this::progressed);
        }
      }
      return steps;
    }

    /** A sweep lists one replica, and another may alone have a takedown that was given up on. */
    private CompletableFuture<?> level(List<CollectionEntry> members) {
      long nanos = Math.min(LEVEL_NANOS, (deadlineNanos - loop.nanos()) / 4);
      return members.size() < 2
          ? completedFuture(members)
          : CompletableFuture.allOf(
              members.stream()
                  .map(member -> means.documents.apply(member).level(nanos))
                  .toArray(CompletableFuture<?>[]::new));
    }

    /** Deleting an index settles its lineage anyway. */
    private static boolean mayMove(
        Alias.Action action, CollectionEntry entry, CollectionCatalog catalog) {
      return action instanceof Alias.Add add
          ? !catalog.withAlias(add.alias()).equals(List.of(entry))
          : action instanceof Alias.Remove remove && catalog.withAlias(remove.alias()).size() > 1;
    }

    /** A takedown may have come since {@link #prepare} looked, and another may yet. */
    CompletableFuture<Boolean> renameUnlessTakedownsStay(CollectionCommand.Rename rename) {
      CollectionCatalog catalog = catalog();
      boolean heeded =
          !rename.separate()
              && means.controllers.state().featureVersion() >= FeatureVersion.PARTINGS
              && !rename.isOutdatedIn(catalog);
      List<AliasChange.Move> moves =
          heeded
              ? new AliasChange(catalog, rename.actions(), Long.MAX_VALUE)
                  .moves().stream().filter(move -> !move.plain()).toList()
              : List.of();
      List<Integer> ids =
          idsOf(catalog, moves.stream().flatMap(move -> move.from().stream()).collect(toSet()));
      if (ids.isEmpty()) {
        return give(rename).thenCompose(this::publishAll);
      }
      return joins
          .whileParting(
              ids,
              () -> {
                CompletableFuture<?> steps = completedFuture(ids);
                for (int id : ids) {
                  steps = steps.thenCompose(_ -> fence(id)).thenAccept(Call::requireFenced);
                }
                for (AliasChange.Move move : moves) {
                  steps = steps.thenCompose(_ -> requireNoneLeftBy(move, catalog));
                }
                return steps.thenCompose(_ -> give(rename.partingFrom(catalog.revisionsOf(ids))));
              })
          .thenCompose(this::publishAll);
    }

    private static void requireFenced(boolean fenced) {
      if (!fenced) {
        throw new ApiException(
            503,
            "unavailable_shards_exception",
            "an index that the alias would leave has a shard with no majority in reach: send the request again");
      }
    }

    private CompletableFuture<?> requireNoneLeftBy(
        AliasChange.Move move, CollectionCatalog catalog) {
      return requireNoTakedown(membersOf(catalog, move.from()), member -> refusalOf(move, member));
    }

    private CompletableFuture<ShardSet> give(CollectionCommand.Rename rename) {
      return orders.give(
          isUpgraded()
              ? rename
              : new CollectionCommand.UncheckedRename(
                  rename.actions(), rename.separate(), Map.of()));
    }

    private CompletableFuture<Boolean> publishAll(ShardSet changed) {
      List<Integer> ids =
          catalog().entries().stream().map(CollectionEntry::id).filter(changed::contains).toList();
      return publish(ids).thenCompose(done -> awaitHearings(ids).thenApply(_ -> done));
    }

    /** Briefly, so that a replica which is lost just after a rollover holds up no delete. */
    private CompletableFuture<Boolean> awaitHearings(List<Integer> ids) {
      long nanos = Math.min(HEARING_NANOS, deadlineNanos - loop.nanos());
      return await(ids, CollectionEntry::awaitsHearing, nanos);
    }

    CompletableFuture<Boolean> publish(List<Integer> ids) {
      CompletableFuture<Boolean> done = await(ids, entry -> !entry.isOpen());
      for (int id : ids) {
        done = done.thenCompose(soFar -> soFar ? fence(id) : completedFuture(false));
      }
      return done;
    }

    CompletableFuture<Boolean> awaitSettled(List<Integer> ids) {
      return awaitJoined(ids, true);
    }

    /** It waits for a standby only if one of these very collections has brought it takedowns. */
    private CompletableFuture<Boolean> awaitJoined(List<Integer> ids, boolean patient) {
      return steward.settle(
          ids,
          catalog ->
              ids.stream()
                  .noneMatch(id -> catalog.offsite().awaits(id) || isUnsettled(catalog, id)),
          patient ? timeoutNanos : deadlineNanos - loop.nanos(),
          patient);
    }

    private static boolean isUnsettled(CollectionCatalog catalog, int id) {
      CollectionEntry entry = catalog.ownerOf(id);
      return entry != null && catalog.unsettled().contains(entry.lineage());
    }

    /** A 400 or a 503 would say that nothing has changed, and a join cannot be undone. */
    RuntimeException explain(Throwable failure) {
      Throwable cause = failure.getCause();
      if (!joined
          || !(cause instanceof ApiException || cause instanceof IllegalArgumentException)) {
        return new CompletionException(cause);
      }
      return new ApiException(
          500,
          cause instanceof ApiException api ? api.type() : "illegal_state_exception",
          "the lineages are joined, and no alias has moved yet, since " + cause.getMessage());
    }

    CompletableFuture<Void> requireSettled(List<Integer> ids) {
      return awaitSettled(ids).thenAccept(this::requireSettled).thenRun(this::progressed);
    }

    private void requireSettled(boolean settled) {
      if (!settled) {
        throw new ApiException(
            503,
            "unavailable_shards_exception",
            catalog().unsettled().isEmpty() && !catalog().offsite().standbys().isEmpty()
                ? "a standby has yet to get the takedowns that a join has brought: see `quillstone standby status`, and send the request again"
                : "an index is still taking in the takedowns of its lineage: send the request again once its shards answer");
      }
    }

    /** Waits until each of the collections is gone, or no longer pending. */
    CompletableFuture<Boolean> await(List<Integer> ids, Predicate<CollectionEntry> pending) {
      return await(ids, pending, deadlineNanos - loop.nanos());
    }

    private CompletableFuture<Boolean> await(
        List<Integer> ids, Predicate<CollectionEntry> pending, long nanos) {
      return steward.settle(
          ids,
          catalog -> ids.stream().map(catalog::ownerOf).filter(Objects::nonNull).noneMatch(pending),
          nanos,
          false);
    }

    private CompletableFuture<Boolean> fence(int id) {
      CollectionEntry entry = catalog().ownerOf(id);
      if (entry == null) {
        return completedFuture(true);
      }
      return ViewFence.raise(entry.spec(), means.documents.apply(entry))
          .thenCompose(
              raised ->
                  raised || loop.nanos() - deadlineNanos >= 0
                      ? completedFuture(raised)
                      : pause().thenCompose(_ -> fence(id)));
    }

    private CompletableFuture<Boolean> pause() {
      var over = new CompletableFuture<Boolean>();
      loop.execute(() -> loop.schedule(FENCE_PAUSE_NANOS, () -> over.complete(true)));
      return over;
    }

    /** An index cannot take the place of an alias that stood for no one lineage. */
    CompletableFuture<?> requireNoneLeftBehind(String name) {
      CollectionCatalog catalog = catalog();
      return requireNoTakedown(
          membersOf(catalog, catalog.leftBehind().getOrDefault(name, List.of())),
          _ ->
              "[%s] was an alias of several lineages, whose takedowns would not hold in a new index: give that another name, and then the alias"
                  .formatted(name));
    }

    /** A listing that fails counts as one that finds some. */
    private CompletableFuture<?> requireNoTakedown(
        List<CollectionEntry> members, Function<CollectionEntry, String> refusal) {
      CompletableFuture<?> steps = completedFuture(members);
      for (CollectionEntry member : members) {
        steps =
            steps
                .thenCompose(
                    _ -> anyTakedown(member, new Key(member.id(), "")).exceptionally(_ -> true))
                .thenAccept(
                    any -> {
                      if (any) {
                        throw new IllegalArgumentException(refusal.apply(member));
                      }
                    });
      }
      return steps;
    }

    private static String refusalOf(AliasChange.Move move, CollectionEntry left) {
      return "alias [%s] would leave %s for an index of another lineage, where its takedowns do not hold. If that has the same documents, %sjoin the two first, with POST /OLD,NEW/_lineage. If they are unrelated, add ?lineage=separate"
          .formatted(
              move.alias(),
              left.isListed() ? "[" + left.name() + "]" : "a deleted index",
              left.isListed() ? "" : "create the deleted one again, and ");
    }

    private static List<CollectionEntry> membersOf(
        CollectionCatalog catalog, List<Integer> lineages) {
      return catalog.entries().stream()
          .filter(entry -> lineages.contains(entry.lineage()))
          .toList();
    }
  }
}
