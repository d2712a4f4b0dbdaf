package quillstone.records.reindex;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.WriteResult;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.SourceFilter;

/**
 * What a reindex does with one id.
 *
 * @param kept null if documents stay whole
 */
record ReindexRule(Mode mode, @Nullable SourceFilter kept) {
  /** When it may replace what the target has. */
  enum Mode {
    INTERNAL,
    CREATE,
    EXTERNAL,
    EXTERNAL_GTE
  }

  /** Whether each copy gets the source's {@code _version} as an external one. */
  boolean givesNumbers() {
    return mode == Mode.EXTERNAL || mode == Mode.EXTERNAL_GTE;
  }

  boolean trims() {
    return kept != null;
  }

  /** Of sources that share an id, the latest must have the last word, or else the only one. */
  List<Integer> inOrder(CollectionCatalog catalog, List<Integer> sources) {
    List<Integer> order = new SourceOrder(catalog, sources).earliestFirst();
    return mode == Mode.CREATE ? order.reversed() : order;
  }

  /** It calls {@code undecided} for a conflict after which the target may lack a write. */
  DocumentCopier.Rule along(CollectionCatalog catalog, Copy edge, Runnable undecided) {
    boolean allDeletions = hasOlderRelative(catalog, edge);
    Copy back = catalog.copies().edge(edge.target(), edge.source());
    List<Integer> sources =
        catalog.copies().into(edge.target()).stream()
            .filter(other -> other.begun() == edge.begun())
            .map(Copy::source)
            .toList();
    return (original, held) ->
        switch (original.action()) {
          case PUT -> forPut(edge, back, sources, trimmed(original), held, undecided);
          // A reindex deletes nothing, but a record that has a version keeps older puts out.
          case DELETE ->
              (allDeletions && held.version().equals(Version.NONE))
                      || new Comparison(edge, original, held).lacksNumberOfDelete()
                  ? Comparison.replacing(edge.source(), original, held)
                  : null;
          case TAKEDOWN -> null; // The lineage carries it.
        };
  }

  /** A deletion record may then be all that keeps its document from coming back. */
  private static boolean hasOlderRelative(CollectionCatalog catalog, Copy edge) {
    return catalog.entries().stream()
        .map(CollectionEntry::id)
        .anyMatch(id -> id != edge.target() && catalog.copies().trails(id, edge.source()));
  }

  private @Nullable Write forPut(
      Copy edge,
      @Nullable Copy back,
      List<Integer> sources,
      Change original,
      Change held,
      Runnable undecided) {
    Write asked = asked(original);
    var both = new Comparison(edge, original, held);
    Comparison.Need need = both.toReindex(sources.stream().anyMatch(held.version()::isCopiedFrom));
    // The source may since have given the id to another routing.
    Write checked = both.hasBeenInSource(back) ? asked.withRouting(held.routing()) : asked;
    Outcome conflict = checked.conflictWith(held.head());
    if (conflict != null && !held.version().takenDown()) {
      // The target may only have been emptied, or have another's document, and no catch-up would
      // find that it lacks this.
      if ((need != Comparison.Need.NOTHING
              && both.isOwn()
              && held.action() == Action.DELETE
              && !both.isWrittenOver(back))
          || both.wouldDisplace(back)) {
        undecided.run();
      }
      throw WriteResult.errorOf(conflict);
    }
    // With no number of its own, the copy would inherit one that was given to another text.
    if (need == Comparison.Need.COPY
        && asked.externalVersion() == 0
        && both.hasHigherNumberOfItsOwn()) {
      need = Comparison.Need.DECISION;
    }
    if (need == Comparison.Need.DECISION) {
      undecided.run();
    }
    return switch (need) {
      case NOTHING -> null;
      case COPY, REWRITE ->
          Comparison.replacing(
              edge.source(),
              original,
              Math.max(asked.externalVersion(), original.version().external()),
              held);
      case DECISION ->
          throw WriteResult.errorOf(
              new Outcome.Refused(
                  Outcome.Reason.VERSION_CONFLICT,
                  "[%s]: version conflict, what the target has may be newer. Add ?conflicts=proceed to keep all such, or reindex into a new index"
                      .formatted(asked.id())));
    };
  }

  /** The write that a client would send for the same. */
  private Write asked(Change original) {
    return Write.copying(original, givesNumbers() ? original.version().number() : 0)
        .onCondition(
            switch (mode) {
              case CREATE -> new Condition.Absent();
              case EXTERNAL_GTE -> new Condition.NotNewer();
              case INTERNAL, EXTERNAL -> null;
            });
  }

  private Change trimmed(Change original) {
    return kept == null
        ? original
        : new Change(original.key(), original.version(), kept.apply(original.body()));
  }
}
