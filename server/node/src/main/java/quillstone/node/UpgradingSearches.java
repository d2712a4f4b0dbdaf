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
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.QueryLeaves;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/** While some node is of the earlier release, sends no search that it would fail or misread. */
record UpgradingSearches(Searches searches, Mapping mapping, Controllers controllers)
    implements Searches {
  static Searches around(Searches searches, CollectionEntry collection, Controllers controllers) {
    return controllers.state().featureVersion() >= FeatureVersion.WHOLE_FILTERS
        ? searches
        : new UpgradingSearches(searches, collection.spec().mapping(), controllers);
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search asked, boolean fresh, long deadlineNanos) {
    int version = controllers.state().featureVersion();
    Search search = version >= FeatureVersion.WHOLE_FILTERS ? asked : withLists(asked);
    if (version >= FeatureVersion.SCROLL_LISTS) {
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

  /** As the coordinators of 0.6 send it, which go by the terms and fields that exist now. */
  static Search withLists(Search search) {
    return QueryLeaves.changed(search, UpgradingSearches::listed).withClosedLists();
  }

  private static Query listed(Query leaf) {
    return switch (leaf) {
      case Query.Fuzzy fuzzy -> new Query.Draft(new QueryDraft.Variants(fuzzy.pattern()));
      case Query.LaterFields _ -> new Query.MatchNone();
      case Query.Proximity near -> {
        ProximityRule rule = ProximityRule.withWords(near.rule(), UpgradingSearches::listed);
        yield rule.equals(near.rule())
            ? near
            : new Query.Draft(
                new QueryDraft.OpenProximity(
                    new Query.Proximity(near.field(), rule, near.spans(), near.idf())));
      }
      case Query.Draft(QueryDraft.Shown(Query filter, boolean secret)) ->
          new Query.Draft(
              new QueryDraft.Shown(QueryLeaves.changed(filter, UpgradingSearches::listed), secret));
      default -> leaf;
    };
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
