package quillstone.api.search;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Set;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.wire.Added;

/**
 * The one index of a scroll or a point in time. Each page looks its names up again, with the
 * caller's key, and must find that very index.
 */
record WalkTarget(
    String names, int id, @Added(1) boolean ignoreUnavailable, @Added(2) boolean skipsPatterns) {
  /**
   * A walk through an alias ends when that moves, since deletes through it then go elsewhere. One
   * through a pattern outlasts the creation of other indices that fit.
   */
  static WalkTarget of(IndexSelection selection, List<Index> chosen, Caller caller) {
    if (chosen.size() != 1) {
      throw ApiException.badRequest(
          "a scroll or a point in time needs a single index, not " + chosen.size());
    }
    Index only = chosen.getFirst();
    boolean direct =
        only.filter().isEmpty()
            && selection.names().takes(only.name())
            && IndexNames.permits(caller, only.name());
    return new WalkTarget(
        direct ? only.name() : requireNonNullElse(selection.expression(), "*"),
        only.entry().id(),
        !direct && selection.ignoreUnavailable(),
        !direct
            && selection.wildcards() != null
            && !selection.wildcards().contains(IndexSelection.State.OPEN));
  }

  IndexSelection selection() {
    return new IndexSelection(
        names,
        ignoreUnavailable,
        /* allowNone= */ false,
        /* eachPatternMustFit= */ false,
        skipsPatterns ? Set.of() : null);
  }

  void require(List<Index> chosen) {
    if (chosen.size() != 1 || chosen.getFirst().entry().id() != id) {
      throw IndexNames.replaced(names);
    }
  }
}
