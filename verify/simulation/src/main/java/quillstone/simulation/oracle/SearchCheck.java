package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static quillstone.simulation.oracle.Promise.EXACT_RANKING;
import static quillstone.simulation.oracle.Promise.NO_MISSING_HIT;
import static quillstone.simulation.oracle.Promise.NO_STALE_HIT;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;

/**
 * Checks that an answer is exactly right for some choice of versions.
 *
 * @param visible for each id of the covered shards, the versions that the search may have seen
 */
record SearchCheck(Search search, Map<String, Collection<Change>> visible) {
  void check(Finding.Ranked ranked) {
    List<Hit> hits = ranked.hits();
    if (hits.size() > search.limit()
        || hits.stream().map(Hit::id).distinct().count() < hits.size()) {
      throw EXACT_RANKING.broken("too many hits, or one twice: " + ids(hits));
    }
    for (int i = 0; i < hits.size(); i++) {
      Hit hit = hits.get(i);
      checkIsCurrent(hit);
      if (i > 0 && !beats(hits.get(i - 1), hit.id(), merit(hit))) {
        throw EXACT_RANKING.broken("the hits are out of order: " + ids(hits));
      }
    }
    visible.forEach(
        (id, versions) -> {
          if (hits.stream().noneMatch(hit -> hit.id().equals(id))
              && versions.stream().noneMatch(version -> mayBeLeftOut(version, hits))) {
            throw NO_MISSING_HIT.broken(id + " is in a covered shard but not in " + ids(hits));
          }
        });
    checkTotal(ranked);
  }

  private void checkIsCurrent(Hit hit) {
    Collection<Change> versions = visible.get(hit.id());
    if (versions == null) {
      throw EXACT_RANKING.broken(hit.id() + " is from a shard that was not covered");
    }
    boolean current =
        versions.stream()
            .anyMatch(
                version ->
                    merit(version) > 0
                        && Arrays.equals(version.body(), hit.source())
                        && version.version().number() == hit.version());
    if (!current) {
      throw NO_STALE_HIT.broken(
          "%s was found as %s, and not as any of %s"
              .formatted(
                  hit.id(),
                  new String(hit.source(), UTF_8),
                  versions.stream().map(Describe::change).toList()));
    }
  }

  private boolean mayBeLeftOut(Change version, List<Hit> hits) {
    return merit(version) == 0
        || (hits.size() == search.limit()
            && beats(hits.getLast(), version.key().id(), merit(version)));
  }

  private void checkTotal(Finding.Ranked ranked) {
    long least = visible.values().stream().filter(v -> v.stream().allMatch(this::matches)).count();
    long most = visible.values().stream().filter(v -> v.stream().anyMatch(this::matches)).count();
    long needed = ranked.totalExact() ? least : Math.min(least, search.countUpTo());
    if (ranked.total() < needed || ranked.total() > most) {
      throw EXACT_RANKING.broken(
          "the total is " + ranked.total() + ", and not from " + needed + " to " + most);
    }
  }

  private boolean beats(Hit hit, String id, int merit) {
    return merit(hit) != merit ? merit(hit) > merit : hit.id().compareTo(id) < 0;
  }

  private boolean matches(Change version) {
    return merit(version) > 0;
  }

  private int merit(Change version) {
    return version.action() == Action.PUT ? Filing.merit(search.query(), version.body()) : 0;
  }

  private int merit(Hit hit) {
    return Filing.merit(search.query(), hit.source());
  }

  private static List<String> ids(List<Hit> hits) {
    return hits.stream().map(Hit::id).toList();
  }
}
