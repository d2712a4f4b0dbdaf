package quillstone.scatter.inquiry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.scatter.message.Part;

/**
 * Fetches text for hits that were ranked without it.
 *
 * <p>Invariant: text comes from exactly the version that was ranked. A hit may have changed or gone
 * since the first round, so both rounds name each hit's stamp, and one that differs spoils this
 * one.
 */
final class TextRound {
  private final Search search;
  private final Part ranked;
  private final List<Hit> lacking;

  TextRound(Search search, Part ranked) {
    this.search = search;
    this.ranked = ranked;
    lacking = ranked.hits().stream().skip(search.from()).filter(Hit::awaitsText).toList();
  }

  /**
   * The search of the first round, in which each leaf sends the text of so many hits, and of those
   * that are named.
   */
  static Search ranking(Search search, int firstHits, List<String> alsoIds) {
    return search.forShards(search.query(), search.fetch().alsoOf(alsoIds).ofFirst(firstHits));
  }

  boolean isNeeded() {
    return !lacking.isEmpty();
  }

  Task task() {
    return new Task.Read(
        lacking.stream().map(hit -> new Key(hit.shard(), hit.id())).toList(),
        search.fetch(),
        search.fetch().highlights().isEmpty() ? new Query.MatchNone() : search.query());
  }

  ShardSet shards() {
    return ShardSet.of(lacking, Hit::shard);
  }

  /** The hits whose text came from another version than the one that was ranked. */
  List<String> edited(Part fetched) {
    Map<String, Hit> texts = byId(fetched);
    return lacking.stream()
        .filter(hit -> !texts.getOrDefault(hit.id(), hit).isSameVersion(hit))
        .map(Hit::id)
        .toList();
  }

  /** The answer, or null if the shards must be ranked again. */
  @Nullable Part join(Part fetched) {
    if (!(ranked.finding() instanceof Finding.Ranked counts
        && fetched.finding() instanceof Finding.Ranked)) {
      return fetched;
    }
    ShardSet lost = shards().minus(fetched.shards());
    // Neither the counts, nor a full list, nor a later page can be taken apart by shard.
    if (!lost.isEmpty()
        && (search.countUpTo() > 0
            || search.from() > 0
            || search.refinement() != null
            || !search.facets().isEmpty()
            || ranked.hits().size() == search.limit())) {
      return null;
    }
    Map<String, Hit> texts = byId(fetched);
    var hits = new ArrayList<Hit>(ranked.hits().size());
    hits.addAll(ranked.hits().subList(0, search.from()));
    for (Hit hit : ranked.hits().subList(search.from(), ranked.hits().size())) {
      if (lost.contains(hit.shard())) {
        continue;
      }
      Hit text = hit.awaitsText() ? texts.get(hit.id()) : hit;
      if (text == null || !text.isSameVersion(hit)) {
        return null;
      }
      hits.add(hit.withTextOf(text));
    }
    return lost.isEmpty()
        ? new Part(ranked.shards(), counts.withHits(hits))
        : new Part(
            ranked.shards().minus(lost), new Finding.Ranked(hits, hits.size(), false, List.of()));
  }

  private static Map<String, Hit> byId(Part fetched) {
    Map<String, Hit> texts = HashMap.newHashMap(fetched.hits().size());
    fetched.hits().forEach(text -> texts.put(text.id(), text));
    return texts;
  }
}
