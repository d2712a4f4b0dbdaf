package quillstone.api.query;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.search.Query;
import quillstone.model.search.Rescoring;
import quillstone.model.search.Rescoring.Part;

/**
 * Follows, while a query is read, how the scores of clauses that have functions add up with the
 * others'. A clause is known by the instance that was built for it.
 */
final class ScoreParts {
  /** Each is a query of its own at every shard. */
  private static final int MAX_PARTS = 128;

  private final IdentityHashMap<Query, Part> parts = new IdentityHashMap<>(0);
  private final Set<Part> demotions = Collections.newSetFromMap(new IdentityHashMap<>(0));

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Gives the clause that stands for the functions of a query's score. */
  Query changed(Query query, Rescoring functions) {
    return noted(
        new Query.Bool(List.of(query), List.of(), List.of(), List.of(), 0),
        new Part.Changed(functions.of(partOf(query))));
  }

  /** The same for a {@code boosting}. */
  Query demoted(Query query, Rescoring demotion) {
    Query clause = changed(query, demotion);
    demotions.add(requireNonNull(parts.get(clause)));
    return clause;
  }

  boolean hasFunctions(Query query) {
    return parts.containsKey(query);
  }

  /** Takes a clause that has just been built of these, and gives it back. */
  Query joined(Query whole, List<Query> scored, float tieBreaker) {
    return scored.stream().anyMatch(parts::containsKey)
        ? noted(
            whole, new Part.Joined(whole, scored.stream().map(this::partOf).toList(), tieBreaker))
        : whole;
  }

  /** As in OpenSearch, a boost goes down to the plain queries, but not into a {@code boosting}. */
  Query boosted(Query query, float boost) {
    Query whole = Queries.boosted(query, boost);
    Part part = parts.isEmpty() ? null : parts.get(query);
    return part == null || boost == 1 ? whole : noted(whole, boosted(part, boost));
  }

  private Part boosted(Part part, float boost) {
    return switch (part) {
      case Part.Plain(Query query) -> new Part.Plain(Queries.boosted(query, boost));
      case Part.Joined(Query query, List<Part> inner, float tieBreaker) ->
          new Part.Joined(
              query, inner.stream().map(each -> boosted(each, boost)).toList(), tieBreaker);
      case Part.Changed changed when demotions.contains(changed) -> {
        var times =
            new Rescoring(
                List.of(new Rescoring.ScoreFunction(null, boost, null)),
                Rescoring.Mode.FIRST,
                Rescoring.Mode.MULTIPLY,
                Float.MAX_VALUE);
        var whole = new Part.Changed(times.of(changed));
        demotions.add(whole);
        yield whole;
      }
      case Part.Changed changed ->
          new Part.Changed(changed.functions().of(boosted(changed.inner(), boost)));
    };
  }

  /** How the query is scored, in the form that shards run. Null if none of it has functions. */
  @Nullable Part of(Query query) {
    Part part = parts.isEmpty() ? null : parts.get(query);
    var count = new AtomicInteger();
    return part == null
        ? null
        : part.withQueries(
            each -> {
              if (count.incrementAndGet() > MAX_PARTS) {
                throw ApiException.badRequest(
                    "a query that has functions among its scored clauses may have at most %d such clauses and filters"
                        .formatted(MAX_PARTS));
              }
              return QueryLimits.normalized(() -> each);
            });
  }

  private Part partOf(Query query) {
    return parts.getOrDefault(query, new Part.Plain(query));
  }

  private Query noted(Query query, Part part) {
    parts.put(query, part);
    return query;
  }
}
