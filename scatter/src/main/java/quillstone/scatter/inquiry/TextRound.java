package quillstone.scatter.inquiry;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.HitOrder;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.scatter.message.Part;

/**
 * Fetches text for hits that were ranked without it.
 *
 * <p>Invariant: text comes from exactly the version that was ranked. A candidate may have changed
 * or gone since the first round, so this round does not read by id: it ranks the candidates anew,
 * and each hit takes its score and its text from one proven snapshot.
 */
final class TextRound {
  /** Candidates beyond the limit, which step in for hits that have changed or gone. */
  private static final int SPARES = 4;

  private final Search search;
  private final Part ranked;

  TextRound(Search search, Part ranked) {
    this.search = search;
    this.ranked = ranked;
  }

  /** The search of the first round. */
  static Search ranking(Search search) {
    return new Search(
        search.query(),
        search.limit() + SPARES,
        search.sort(),
        search.after(),
        search.countUpTo(),
        search.facets(),
        Fetch.NOTHING);
  }

  Search search() {
    var candidates = new Query.Ids(ranked.hits().stream().map(Hit::id).toList());
    var query =
        new Query.Bool(List.of(search.query()), List.of(), List.of(candidates), List.of(), 0);
    return new Search(
        query, search.limit(), search.sort(), search.after(), 0, List.of(), search.fetch());
  }

  ShardSet shards() {
    return ShardSet.of(ranked.hits().stream().mapToInt(Hit::shard).toArray());
  }

  /** The answer, or null if too many candidates have gone for it to be exact. */
  @Nullable Part join(Part fetched) {
    if (!(ranked.finding() instanceof Finding.Ranked counts
        && fetched.finding() instanceof Finding.Ranked)) {
      return fetched;
    }
    List<Hit> hits = fetched.hits();
    boolean othersMatch = ranked.hits().size() == search.limit() + SPARES;
    if (othersMatch
        && (hits.size() < search.limit()
            || new HitOrder(search.sort()).compare(hits.getLast(), ranked.hits().getLast()) > 0)) {
      return null;
    }
    ShardSet lost = shards().minus(fetched.shards());
    if (lost.isEmpty() && isUnchanged(hits)) {
      return new Part(ranked.shards(), counts.withHits(hits));
    }
    // The first round's counts include what has since gone, and cannot be taken apart.
    return search.countUpTo() > 0 || !search.facets().isEmpty()
        ? null
        : new Part(
            ranked.shards().minus(lost), new Finding.Ranked(hits, hits.size(), false, List.of()));
  }

  private boolean isUnchanged(List<Hit> hits) {
    List<Hit> before = ranked.hits();
    return hits.size() == Math.min(search.limit(), before.size())
        && IntStream.range(0, hits.size())
            .allMatch(
                i ->
                    hits.get(i).id().equals(before.get(i).id())
                        && hits.get(i).version() == before.get(i).version());
  }
}
