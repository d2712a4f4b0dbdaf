package quillstone.records.reindex;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CopyRecord;

/** Which of a reindex's sources has the later version of an id that several have. */
record SourceOrder(CollectionCatalog catalog, List<Integer> sources) {
  /** Where the record is silent, a write index is the latest, and the rest go by their age. */
  List<Integer> earliestFirst() {
    CopyRecord copies = catalog.copies();
    var left = new ArrayList<>(sources);
    left.sort(
        Comparator.<Integer, Boolean>comparing(this::isWriteIndex)
            .thenComparing(Comparator.naturalOrder()));
    var ordered = new ArrayList<Integer>();
    while (!left.isEmpty()) {
      take(left.getFirst(), left, ordered, copies);
    }
    return ordered;
  }

  /** The younger sources that have served both before and after this one, and are no copy of it. */
  List<Integer> rivalsOf(int source) {
    CopyRecord copies = catalog.copies();
    return sources.stream()
        .filter(other -> other > source)
        .filter(other -> copies.trails(other, source) && copies.trails(source, other))
        .filter(other -> copies.edge(other, source) == null && copies.edge(source, other) == null)
        .toList();
  }

  /** The rule for an id of two rivals. It writes nothing. */
  static @Nullable Write requireAlike(Change one, Change other) {
    if (one.action() == Action.PUT && other.action() == Action.PUT && !one.hasDocumentOf(other)) {
      throw new ApiException(
          409,
          "version_conflict_engine_exception",
          "[%s]: version conflict, two sources that have served by turns have it, and either may be the later. Write it alike in both, or delete it from one"
              .formatted(one.key().id()));
    }
    return null;
  }

  /** Moves it to the ordered ones, after all that precede it. */
  private static void take(int id, List<Integer> left, List<Integer> ordered, CopyRecord copies) {
    if (left.removeIf(each -> each == id)) {
      for (Integer other : List.copyOf(left)) {
        if (copies.precedes(other, id)) {
          take(other, left, ordered, copies);
        }
      }
      ordered.add(id);
    }
  }

  private boolean isWriteIndex(int id) {
    CollectionEntry source = catalog.ownerOf(id);
    return source != null
        && source.aliases().values().stream()
            .anyMatch(alias -> Boolean.TRUE.equals(alias.writeIndex()));
  }
}
