package quillstone.api.search;

import java.time.Duration;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.PathFilter;
import quillstone.http.Values;
import quillstone.model.search.Answer;

/**
 * How a search is run, and which answers its client may be given.
 *
 * @param namesTimeout whether the time is the request's own, and not a default
 */
record SearchPolicy(
    Duration timeout, boolean namesTimeout, boolean freshStatistics, Partials partials) {
  private static final String ALLOW_PARTIAL = "allow_partial_search_results";

  /** The default time is for a page that someone reads. */
  private static final int READABLE_HITS = 100;

  /**
   * Thirty times what a long opinion's snippets take. A page of 1,000 hits then ends within the 10
   * s that the least patient stock client waits. See journal/parts-and-wholes.md.
   */
  private static final Duration TIME_PER_HIT = Duration.ofMillis(10);

  private static final Duration MOST_ADDED = Duration.ofSeconds(25);

  /** The partial answers that get a 200. Any other is an error that carries its coverage. */
  enum Partials {
    /** None, nor one that has skipped a saved search. Its client asked, or could not tell. */
    STRICT,

    NONE,

    /** A page with no hit would end a walk, and has no {@code sort} to say that it was partial. */
    WITH_A_HIT,

    /** The default. With no shard it would say nothing, and be shown as "no results". */
    WITH_A_SHARD,

    /** Only if the request itself says so. */
    ALL
  }

  /** Takes the options that could narrow a search to some shards, unless they do. */
  static void requireEveryShard(Values options) {
    if (options.text("preference", "").startsWith("_shards")) {
      throw ApiException.badRequest("[preference] cannot choose shards");
    }
    // An id alone decides its shard, so documents of any routing may be in every one.
    var _ = options.text("routing");
  }

  /** This policy, with whatever a URL or a header of {@code _msearch} changes in it. */
  SearchPolicy overriddenBy(Values options) {
    requireEveryShard(options);
    boolean fresh =
        options.text("search_type") == null
            ? freshStatistics
            : options
                .choice("search_type", "query_then_fetch", "dfs_query_then_fetch")
                .startsWith("dfs");
    Partials asked = options.flag(ALLOW_PARTIAL, false) ? Partials.ALL : Partials.STRICT;
    Partials wanted = options.text(ALLOW_PARTIAL) == null ? partials : asked;
    // A filter may drop all that says that an answer is partial.
    boolean filtered =
        options instanceof Parameters url && !url.list(PathFilter.PARAMETER).isEmpty();
    Partials allowed = filtered && wanted != Partials.ALL ? Partials.STRICT : wanted;
    return new SearchPolicy(timeout, namesTimeout, fresh, allowed).timedBy(options);
  }

  /** With the {@code timeout} of these options, if they name one. */
  SearchPolicy timedBy(Values options) {
    return options.text("timeout") == null
        ? this
        : new SearchPolicy(options.timeout(timeout), true, freshStatistics, partials);
  }

  /** With a default time that is long enough for so many hits. */
  SearchPolicy forPageOf(int size) {
    if (namesTimeout || size <= READABLE_HITS) {
      return this;
    }
    Duration added = TIME_PER_HIT.multipliedBy(size - READABLE_HITS);
    Duration longer = timeout.plus(added.compareTo(MOST_ADDED) < 0 ? added : MOST_ADDED);
    return new SearchPolicy(longer, false, freshStatistics, partials);
  }

  /** With these in place of the default partial answers. */
  SearchPolicy narrowedTo(Partials fewer) {
    return partials == Partials.WITH_A_SHARD
        ? new SearchPolicy(timeout, namesTimeout, freshStatistics, fewer)
        : this;
  }

  boolean allows(Answer.Found found) {
    return !found.coverage().partial()
        || switch (partials) {
          case STRICT, NONE -> false;
          case WITH_A_HIT -> !found.ranked().hits().isEmpty();
          case WITH_A_SHARD -> found.coverage().anyAnswered();
          case ALL -> true;
        };
  }
}
