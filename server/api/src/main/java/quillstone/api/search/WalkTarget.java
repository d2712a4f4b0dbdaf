package quillstone.api.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.wire.Added;

/**
 * The indices of a scroll or a point in time. Each page looks its names up again, with the caller's
 * key, and must find those very indices, with the same filters.
 *
 * @param filters a digest of those, or 0 if none can apply or an earlier release made this
 * @param upgraded false if it began while a node of 0.6 could slice it, by runs of shards
 */
record WalkTarget(
    String names,
    int id,
    @Added(1) boolean ignoreUnavailable,
    @Added(2) boolean skipsPatterns,
    @Added(3) List<Integer> otherIds,
    @Added(4) int filters,
    @Added(5) boolean upgraded) {
  /**
   * A walk through an alias ends when that moves, since deletes through it then go elsewhere. One
   * through a pattern outlasts the creation of other indices that fit.
   */
  static WalkTarget of(
      IndexSelection selection, List<Index> chosen, Caller caller, int featureVersion) {
    if (chosen.isEmpty()) {
      throw ApiException.badRequest(
          "a scroll or a point in time needs an index, and the names stand for none");
    }
    boolean direct =
        chosen.stream()
            .allMatch(
                it ->
                    it.filter().isEmpty()
                        && selection.names().takes(it.name())
                        && IndexNames.permits(caller, it.name()));
    List<Integer> ids = idsOf(chosen);
    return new WalkTarget(
        direct
            ? chosen.stream().map(Index::name).collect(joining(","))
            : requireNonNullElse(selection.expression(), "*"),
        ids.getFirst(),
        !direct && selection.ignoreUnavailable(),
        !direct
            && selection.wildcards() != null
            && !selection.wildcards().contains(IndexSelection.State.OPEN),
        ids.subList(1, ids.size()),
        direct ? 0 : filtersOf(chosen),
        featureVersion >= FeatureVersion.SLICES_BY_IDS);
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
    if (!is(chosen)) {
      throw IndexNames.replaced(names);
    }
  }

  boolean is(List<Index> chosen) {
    return idsOf(chosen).equals(Stream.concat(Stream.of(id), otherIds.stream()).toList())
        && (filters == 0 || filters == filtersOf(chosen));
  }

  /** The token of a list of its ids. Nobody can find a seed that gives it for other names. */
  long tokenOf(long seed) {
    String text = List.of(seed, id, otherIds, filters, names).toString();
    var digest = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  private static int filtersOf(List<Index> chosen) {
    return chosen.stream().map(Index::filter).toList().hashCode() * 2 + 1;
  }

  private static List<Integer> idsOf(List<Index> chosen) {
    return chosen.stream().map(index -> index.entry().id()).toList();
  }
}
