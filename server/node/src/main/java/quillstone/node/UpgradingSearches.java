package quillstone.node;

import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Gate;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/** While some node is of the earlier release, sends no search that it would fail or misread. */
record UpgradingSearches(Searches searches, Mapping mapping, Controllers controllers)
    implements Searches {
  static Searches around(Searches searches, CollectionEntry collection, Controllers controllers) {
    return controllers.state().featureVersion() >= FeatureVersion.SCROLL_LISTS
        ? searches
        : new UpgradingSearches(searches, collection.spec().mapping(), controllers);
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    if (controllers.state().featureVersion() >= FeatureVersion.SCROLL_LISTS) {
      return searches.search(search, fresh, deadlineNanos);
    }
    if (!isOfEarlierRelease(search)) {
      return CompletableFuture.completedFuture(
          new Answer.Rejected(
              "nodes of the earlier release lack an option of this search: upgrade every node first"));
    }
    Fetch fetch = search.fetch();
    Fetch known =
        fetch.withHighlights(fetch.highlights().stream().filter(this::isIndexed).toList());
    return searches.search(search.fetching(known), fresh, deadlineNanos);
  }

  private boolean isOfEarlierRelease(Search search) {
    Rescoring rescoring = search.rescoring();
    return search.facets().stream()
            .allMatch(facet -> Facet.isOfEarlierRelease(facet) && !countsText(facet))
        && search.sort().stream()
            .noneMatch(key -> key.byLastValue() || key.missingFirst() || key.blend() != null)
        && (rescoring == null
            || (rescoring.scored() == null
                && rescoring.functions().stream()
                    .noneMatch(it -> it.curve() instanceof ScoreCurve.Shuffle)));
  }

  private boolean countsText(Facet facet) {
    return switch (facet) {
      case Facet.Filtered(_, Facet inner) -> countsText(inner);
      case Facet.Nested(Facet outer, Facet inner) -> countsText(outer) || countsText(inner);
      default ->
          mapping.fields().stream()
              .anyMatch(it -> it.type() == Mapping.Type.TEXT && it.name().equals(facet.field()));
    };
  }

  private boolean isIndexed(Fetch.Highlight highlight) {
    return mapping.field(highlight.field()) != null
        && highlight.matchedFields().stream().allMatch(name -> mapping.field(name) != null);
  }
}
