package quillstone.node;

import java.util.concurrent.CompletableFuture;
import quillstone.control.Controllers;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Gate;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

/** Asks for no snippets of unindexed fields while some node would fail the search for them. */
record UpgradingSearches(Searches searches, Mapping mapping, Controllers controllers)
    implements Searches {
  static Searches around(Searches searches, CollectionEntry collection, Controllers controllers) {
    Mapping mapping = collection.spec().mapping();
    return mapping.unindexed().isEmpty()
        ? searches
        : new UpgradingSearches(searches, mapping, controllers);
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search search, boolean fresh, long deadlineNanos) {
    Fetch fetch = search.fetch();
    if (fetch.highlights().isEmpty()
        || controllers.state().featureVersion() >= FeatureVersion.SCROLL_LISTS) {
      return searches.search(search, fresh, deadlineNanos);
    }
    Fetch known =
        fetch.withHighlights(fetch.highlights().stream().filter(this::isIndexed).toList());
    return searches.search(search.fetching(known), fresh, deadlineNanos);
  }

  private boolean isIndexed(Fetch.Highlight highlight) {
    return mapping.field(highlight.field()) != null
        && highlight.matchedFields().stream().allMatch(name -> mapping.field(name) != null);
  }
}
