package quillstone.node;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Gate;
import quillstone.model.search.NewFields;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.QueryLeaves;
import quillstone.model.search.QueryText;
import quillstone.model.search.Rescoring;
import quillstone.model.search.ScoreCurve;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;
import quillstone.model.search.WordPattern;
import quillstone.model.store.CollectionAccess;

/** While some node is of an earlier release, sends no search that it would fail or misread. */
record UpgradingSearches(
    Searches searches, Mapping mapping, IntSupplier featureVersion, UpgradeChecks checks)
    implements Searches {
  private static final Answer LACKS_OPTION =
      new Answer.Rejected(
          "nodes of the earlier release lack an option of this search: upgrade every node first");

  private static final Answer LACKS_FUZZY_FILTERS =
      new Answer.Rejected(
          "nodes of the earlier release cannot match so long a fuzzy word in an alias's filter: upgrade every node first");

  static Searches around(Searches searches, CollectionEntry collection, CollectionAccess access) {
    if (access.featureVersion() >= FeatureVersion.WHOLE_FILTERS) {
      return searches;
    }
    LongFunction<CompletableFuture<Mapping>> latest =
        timeoutNanos ->
            access
                .latest(timeoutNanos)
                .thenApply(catalog -> catalog.ownerOf(collection.id()))
                .thenApply(now -> requireNonNullElse(now, collection).spec().mapping());
    return new UpgradingSearches(
        searches,
        collection.spec().mapping(),
        access::featureVersion,
        new UpgradeChecks(searches, latest, System::nanoTime));
  }

  @Override
  public Gate gate() {
    return searches.gate();
  }

  @Override
  public CompletableFuture<Answer> search(Search asked, boolean fresh, long deadlineNanos) {
    int version = featureVersion.getAsInt();
    if (version >= FeatureVersion.WHOLE_FILTERS) {
      return searches.search(asked, fresh, deadlineNanos);
    }
    var older = new OlderClauses();
    Search search = older.of(asked);
    if (older.lacksOne) {
      return completedFuture(LACKS_FUZZY_FILTERS);
    }
    if (version < FeatureVersion.SCROLL_LISTS && !isOfEarlierRelease(search)) {
      return completedFuture(LACKS_OPTION);
    }
    Search sent = version < FeatureVersion.SCROLL_LISTS ? withIndexedHighlights(search) : search;
    return searches
        .search(sent, fresh, deadlineNanos)
        .thenCompose(answer -> checks.ofTerms(answer, sent, deadlineNanos))
        .thenCompose(answer -> checks.ofFields(answer, older.fields, older.hides, deadlineNanos));
  }

  /** Replaces the clauses that 0.6 lacks, and notes what is to be checked in their place. */
  private static final class OlderClauses {
    final List<NewFields> fields = new ArrayList<>(0);
    boolean hides;
    boolean lacksOne;

    Search of(Search search) {
      if (search.outdatedBy() != null) {
        fields.add(search.outdatedBy());
      }
      return QueryLeaves.changed(search, this::of).withClosedLists().unlessOutdatedBy(null);
    }

    private Query of(Query leaf) {
      return switch (leaf) {
        case Query.Fuzzy(WordPattern word) -> {
          Optional<Query> regexp = FuzzyRegexp.of(word);
          lacksOne |= regexp.isEmpty();
          yield regexp.orElse(leaf);
        }
        case Query.LaterFields later -> {
          fields.add(later.fields());
          hides |= !later.matching() && later.text().kind() == QueryText.Kind.FILTER;
          yield new Query.MatchNone();
        }
        case Query.Proximity near ->
            new Query.Proximity(
                near.field(),
                ProximityRule.withWords(near.rule(), this::of),
                near.spans(),
                near.idf());
        case Query.Draft(QueryDraft.OpenProximity(Query.Proximity open)) ->
            new Query.Draft(new QueryDraft.OpenProximity((Query.Proximity) of(open)));
        case Query.Draft(QueryDraft.Shown(Query filter, boolean secret)) ->
            new Query.Draft(new QueryDraft.Shown(QueryLeaves.changed(filter, this::of), secret));
        default -> leaf;
      };
    }
  }

  private Search withIndexedHighlights(Search search) {
    Fetch fetch = search.fetch();
    return search.fetching(
        fetch.withHighlights(fetch.highlights().stream().filter(this::isIndexed).toList()));
  }

  private boolean isOfEarlierRelease(Search search) {
    Rescoring rescoring = search.rescoring();
    return search.facets().stream()
            .allMatch(facet -> Facet.isOfEarlierRelease(facet) && !countsText(facet))
        && search.sort().stream()
            .noneMatch(key -> key.byLastValue() || key.missingFirst() || key.blend() != null)
        && search.fetch().highlights().stream().noneMatch(Fetch.Highlight::bestFirst)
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
