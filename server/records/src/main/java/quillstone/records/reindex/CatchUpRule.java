package quillstone.records.reindex;

import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.state.NameHomes;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Stage;
import quillstone.model.schema.CopyRecord;
import quillstone.records.reindex.Comparison.Leader;
import quillstone.records.reindex.Comparison.Need;

/**
 * Chooses the write that gives a copy's target one id, by one catalog. It throws an {@link
 * ApiException} if the target lacks something that it cannot be given.
 *
 * @param back the edge from the target to the source, if there is one
 * @param bypassed whether a name has gone on without the target, and the source has got its later
 *     writes from elsewhere
 */
record CatchUpRule(
    Copy edge,
    CollectionEntry source,
    CollectionEntry target,
    boolean inService,
    @Nullable Copy back,
    boolean bypassed,
    Leader leader)
    implements DocumentCopier.Rule {
  /** For the edge between the same two, as the catalog has it. */
  static CatchUpRule of(CollectionCatalog catalog, Copy earlier) {
    Copy edge = catalog.copies().edge(earlier.source(), earlier.target());
    CollectionEntry source = catalog.ownerOf(earlier.source());
    CollectionEntry target = catalog.ownerOf(earlier.target());
    if (edge == null || source == null || target == null) {
      throw new ApiException(
          404, "index_not_found_exception", "an index has been deleted meanwhile");
    }
    return new CatchUpRule(
        edge,
        source,
        target,
        new NameHomes(catalog).isInService(target.id()),
        catalog.copies().edge(target.id(), source.id()),
        isBypassed(catalog.copies(), edge),
        leaderOf(catalog.copies(), edge));
  }

  private static boolean isBypassed(CopyRecord copies, Copy edge) {
    return !copies.sourceLeads(edge)
        && copies.stale().values().stream().anyMatch(stale -> stale.contains(edge.target()));
  }

  private static Leader leaderOf(CopyRecord copies, Copy edge) {
    if (copies.supersedes(edge.source(), edge.target())) {
      return Leader.SOURCE;
    }
    return copies.supersedes(edge.target(), edge.source()) ? Leader.TARGET : Leader.UNKNOWN;
  }

  /** For the documents of an index that is to get the other's name, and may be its copy. */
  static DocumentCopier.Rule sharingNoId(String name, CollectionEntry to) {
    return (held, original) -> {
      if (held.action() == Action.PUT && !original.version().equals(Version.NONE)) {
        throw lack(
            "[%s] may have had the id [%s], so [%s] may be a copy from before the upgrade or an `accept-loss`, and lack later writes: reindex into a new index"
                .formatted(name, held.key().id(), to.name()));
      }
      return null;
    };
  }

  @Override
  public @Nullable Write choose(Change original, Change held) {
    return choose(original, held, false);
  }

  /** See {@link Comparison#toCatchUp}. */
  @Nullable Write choose(Change original, Change held, boolean late) {
    String id = original.key().id();
    var both = new Comparison(edge, original, held);
    Need need =
        both.toCatchUp(
            inService, leader == Leader.TARGET && carries() ? Leader.UNKNOWN : leader, late);
    if (need == Need.COPY && both.wouldDisplace(back)) {
      need = Need.DECISION;
    }
    if (need == Need.COPY && back != null && back.trims() && both.mayStrip()) {
      if (original.version().isCopiedFrom(edge.target())
          && !edge.unsure()
          && TrimmedSources.mayBePartOf(original.body(), held.body())) {
        // A noop must outrank any failed write that one of the target's replicas still has.
        return both.isRecent() && carries()
            ? Comparison.replacing(edge.source(), held, held)
            : null;
      }
      throw lack(
          "[%s] may be later in [%s], which got only part of it, and would replace the whole document in [%s]: put it again with all its fields"
              .formatted(id, source.name(), target.name()));
    }
    if (need == Need.COPY && original.action() == Action.TAKEDOWN) {
      return forTakedown(both, late);
    }
    return switch (need) {
      case NOTHING -> null;
      case REWRITE -> carries() ? Comparison.replacing(edge.source(), original, held) : null;
      case COPY -> carry(original, held);
      case DECISION -> throw lack(doubtOf(both).formatted(id, source.name(), target.name()));
    };
  }

  private String doubtOf(Comparison both) {
    if (both.wouldDisplace(back)) {
      return "[%s] has another routing in [%s] than in [%s]: put the latter's document under a new id, delete this one there with its routing, and then write it alike in both";
    }
    return both.wouldLendNumber()
        ? "[%s] has a lower external version in [%s] than in [%s]: write it through the alias, with one as high"
        : "[%s] has been written in both [%s] and [%s], and either may be the later: write it alike in both";
  }

  /** One that carries nothing, and looks only at what clients began once the source was retired. */
  DocumentCopier.Rule checkingClientsSince(long retired) {
    var checking =
        new CatchUpRule(
            edge.with(each -> each.stage = Stage.CHECKING),
            source,
            target,
            inService,
            back,
            bypassed,
            leader);
    return (original, held) ->
        original.version().isCopied() || edge.beganBefore(original.version(), retired)
            ? null
            : checking.choose(original, held);
  }

  /** For a call that began under this revision of the source, and would show the original. */
  void requireNotOvertaken(Change original, Change held, long revision, boolean wrote) {
    if ((wrote || revision < edge.swapped())
        && !original.version().takenDown()
        && new Comparison(edge, original, held).isReplacedSinceSwap()) {
      throw lack("another write came first");
    }
  }

  /** For a document of the target, which may have been deleted before the source was filled. */
  void requireNoLeftover(Change original, Change held) {
    if (new Comparison(edge, original, held).isLeftover(bypassed)) {
      throw lack(
          "[%s] still has [%s], which [%s] does not: delete it there, or reindex into a new index"
              .formatted(target.name(), held.key().id(), source.name()));
    }
  }

  /** Why a document could not be carried over, and what to do. */
  String explain(String id, ApiException cause) {
    return cause.status() == 409
        ? String.valueOf(cause.getMessage())
        : "[%s] has been written to [%s] since the reindex, and does not fit [%s]: %s. Correct it"
            .formatted(id, source.name(), target.name(), cause.getMessage());
  }

  /**
   * No takedown reaches a separate lineage, but the name must not show the document again. Only
   * what the source has supplied is surely that document, and nothing else is deleted.
   */
  private @Nullable Write forTakedown(Comparison both, boolean late) {
    Change original = both.original();
    if (source.lineage() == target.lineage()) {
      return Receipt.parse(original.body()).withErased(null).takedown(original.key().id());
    }
    if (both.held().action() != Action.PUT) {
      return null;
    }
    if (both.isSources()) {
      return carry(Change.absent(original.key()), both.held());
    }
    // In any other scope, the two may have had the document from each other, or from a relative.
    if (late || both.isRecent() || edge.scope() != Copy.Scope.RECENT) {
      throw lack(
          "[%s] has been taken down in [%s], and [%s] has a document of its own with that id. If an id means the same in both, join them first, with POST /A,B/_lineage. Otherwise delete that document, and put it again after the move"
              .formatted(original.key().id(), source.name(), target.name()));
    }
    return null;
  }

  private Write carry(Change original, Change held) {
    if (!carries()) {
      throw lack(
          (edge.whole()
                  ? "[%1$s] has been written to [%2$s], and [%3$s] lacks that: to carry it over, move that alias alone, by a remove and an add in one POST /_aliases"
                  : "[%1$s] has been written to [%2$s] since the reindex, and cannot be carried over to [%3$s], which is no plain copy of it: stop the writes and reindex into a new index")
              .formatted(original.key().id(), source.name(), target.name()));
    }
    return Comparison.replacing(edge.source(), original, held);
  }

  boolean carries() {
    return edge.whole() && edge.stage() != Stage.CHECKING && edge.stage() != Stage.CHECKED;
  }

  private static ApiException lack(String why) {
    return new ApiException(409, "version_conflict_engine_exception", why);
  }
}
