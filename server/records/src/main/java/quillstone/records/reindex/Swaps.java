package quillstone.records.reindex;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import quillstone.api.index.AliasApi;
import quillstone.api.index.AliasApi.Lacking;
import quillstone.api.index.EveryReplica;
import quillstone.api.index.IndexNames;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.control.state.NameGate;
import quillstone.control.state.NamesSeen;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.store.CollectionAdmin.Terms;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.Matches;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

/**
 * Changes aliases and deletes collections, after the catch-ups that the controllers' {@link
 * NameGate} will ask for. Thread-safe.
 */
public record Swaps(
    CollectionService collections, Indices indices, Listings listings, UnheardReindexes unheard)
    implements AliasApi.Switch {
  /** An index can be deleted though it, or a copy, cannot be read. */
  private static final long ORPHAN_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  @Override
  public CompletableFuture<Boolean> change(
      Function<IndexNames, List<Alias.Action>> request,
      boolean separate,
      Lacking lacking,
      Terms terms) {
    var tried = new AtomicBoolean();
    return CompletableFuture.supplyAsync(
            () ->
                Overtaken.retrying(
                    () -> {
                      if (tried.getAndSet(true)) {
                        var _ = indices.refresh(terms.timeoutNanos() / 2).join();
                      }
                      return tryOnce(request, separate, lacking, terms);
                    }),
            Indices.OFF_LOOP)
        .whenComplete(
            (_, _) ->
                collections
                    .catalog()
                    .copies()
                    .handovers()
                    .forEach(
                        each -> {
                          var _ = HandoverGate.end(each, collections);
                        }));
  }

  /** It reads the request anew, since its names may mean something else by now. */
  private boolean tryOnce(
      Function<IndexNames, List<Alias.Action>> request,
      boolean separate,
      Lacking lacking,
      Terms terms) {
    IndexNames names = indices.known();
    List<Alias.Action> actions = request.apply(names);
    if (actions.isEmpty()) {
      return true;
    }
    var rename =
        new Rename(
            actions,
            separate,
            lacking == Lacking.WAIVE,
            List.of(),
            NamesSeen.of(actions, names.catalog()));
    return rename.forced()
        ? collections.rename(rename, terms).join()
        : new Attempt(terms).run(rename, names.catalog(), lacking == Lacking.CARRY);
  }

  /**
   * The edges that must catch up, and how, in rounds. A trade writes only to the copy, and only
   * once that is known to have nothing for the other index.
   */
  static List<Map<Copy, Step>> plan(NameGate gate, boolean mayCarry) {
    var first = new LinkedHashMap<Copy, Step>();
    var second = new LinkedHashMap<Copy, Step>();
    for (NameGate.Pass pass : gate.passes()) {
      Copy edge = gate.edgeFor(pass);
      boolean leads = gate.leadsTrade(pass);
      var steps = leads ? second : first;
      if (edge != null && steps.get(edge) != Step.FOLLOW) {
        boolean carries =
            mayCarry && (leads || !gate.isTraded(pass)) && pass.deliberate() && edge.whole();
        steps.put(edge, carries ? Step.FOLLOW : Step.CHECK);
      }
    }
    return List.of(first, second);
  }

  /** One try, by one catalog. */
  private final class Attempt {
    private final Terms terms;
    private final long startNanos = System.nanoTime();
    private final List<Copy> watched = new ArrayList<>();
    private final List<Copy> caughtUp = new ArrayList<>();

    Attempt(Terms terms) {
      this.terms = terms;
    }

    boolean run(Rename asked, CollectionCatalog catalog, boolean mayCarry) {
      var gate = new NameGate(catalog, asked.actions());
      if (!gate.passes().isEmpty()) {
        collections.requireUpgraded("a name can pass between copies");
      }
      String obstacle = gate.obstacle();
      if (obstacle != null) {
        throw ApiException.badRequest(obstacle);
      }
      List<Map<Copy, Step>> needed = plan(gate, mayCarry);
      if (needed.stream().anyMatch(round -> round.containsValue(Step.FOLLOW))) {
        // What a catch-up replaces is gone, so the lineages have their say first.
        var _ = collections.rehearse(asked, terms).join();
      }
      try {
        var catchUp =
            new CatchUp(collections, indices, listings, Retries.PATIENCE_NANOS, () -> true);
        gate.unrecorded().forEach(catchUp::requireUnrelated);
        gate.replacements().forEach(this::requireFilled);
        if (!gate.uncopied().isEmpty()) {
          unheard.ruleOut();
        }
        for (Map<Copy, Step> round : needed) {
          int done = watched.size();
          round.forEach(this::watch);
          watched.stream().skip(done).forEach(catchUp::run);
        }
        gate.departures().forEach(catchUp::check);
        caughtUp.addAll(watched);
        gate.orphans().stream()
            .filter(edge -> needed.stream().noneMatch(round -> round.containsKey(edge)))
            .forEach(this::vouchFor);
        return collections
            .rename(
                new Rename(asked.actions(), asked.separate(), false, caughtUp, asked.seen()), terms)
            .join();
      } finally {
        watched.forEach(this::abandon);
      }
    }

    /** A reindex may have ended before it was on record, as when its coordinator died at once. */
    private void requireFilled(NameGate.Succession move) {
      CollectionEntry from = collections.catalog().ownerOf(move.from());
      CollectionEntry to = collections.catalog().ownerOf(move.to());
      if (from == null || to == null) {
        throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
      }
      if ((!to.isOpen() || isEmpty(to)) && mayHaveDocuments(from)) {
        throw ApiException.badRequest(
            NameGate.waivable(
                "[%s] is empty, and would take the place of [%s], which the request deletes: reindex into it first"
                    .formatted(to.name(), from.name())));
      }
    }

    private boolean mayHaveDocuments(CollectionEntry collection) {
      try {
        return !isEmpty(collection);
      } catch (ApiException | CompletionException _) {
        return true;
      }
    }

    private boolean isEmpty(CollectionEntry collection) {
      return Matches.allOf(IndexBinding.byIdentity(indices, collection)).first(1).isEmpty();
    }

    /** A name of the deleted source can later go only to a copy that is shown to lack nothing. */
    private void vouchFor(Copy orphan) {
      var catchUp =
          new CatchUp(
              collections,
              indices,
              listings,
              ORPHAN_PATIENCE_NANOS,
              () -> System.nanoTime() - startNanos < terms.timeoutNanos() / 2);
      try {
        if (catchUp.wanted().getAsBoolean()) {
          watch(orphan, Step.CHECK);
          catchUp.run(watched.getLast());
          caughtUp.add(watched.getLast());
        }
      } catch (ApiException | CompletionException | IllegalArgumentException failure) {
        // Only the wait for one replica must not cost a name its way to the copy.
        if (EveryReplica.isUnheard(failure) && mayPassNameLater(orphan)) {
          throw failure;
        }
        // The deletion needs no copy, and the record will say that this one may lack writes.
      }
    }

    private boolean mayPassNameLater(Copy orphan) {
      CollectionEntry source = collections.catalog().ownerOf(orphan.source());
      return source != null
          && (!source.aliases().isEmpty()
              || collections.catalog().copies().swappedAt(source.id()) == 0);
    }

    private void watch(Copy edge, Step step) {
      var _ = collections.give(AdvanceCopy.of(edge, step), terms.requester()).join();
      Copy now = collections.catalog().copies().edge(edge.source(), edge.target());
      if (now == null || !now.isWatched()) {
        throw new IllegalArgumentException(CollectionCommand.OVERTAKEN);
      }
      watched.add(now);
    }

    /** If this fails too, the source is only watched for longer than it need be. */
    private void abandon(Copy edge) {
      Copy now = collections.catalog().copies().edge(edge.source(), edge.target());
      if (now != null && now.isWatched()) {
        var _ =
            collections
                .give(AdvanceCopy.of(edge, Step.ABANDON), Requester.INSIDE)
                .exceptionally(_ -> ShardSet.EMPTY)
                .join();
      }
    }
  }
}
