package quillstone.search.facet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Facet;

/** A node's {@link FacetTables}, in a bounded share of the heap. Thread-safe. */
public final class BucketTables {
  /**
   * They then start afresh, without the buckets whose documents have all gone. Each lives up to
   * twice as long, so that the nodes do not all fill theirs again at once.
   */
  private static final Duration LEAST_LIFE = Duration.ofMinutes(30);

  private final Cache<Facet, FacetTables> byFacet =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfter(Expiry.creating((Facet _, FacetTables _) -> life()))
          .maximumWeight(HeapShare.BUCKET_TABLES.bytes())
          .weigher((Facet _, FacetTables tables) -> tables.heapBytes())
          .build();

  private static Duration life() {
    return LEAST_LIFE.plusMillis(ThreadLocalRandom.current().nextLong(LEAST_LIFE.toMillis()));
  }

  FacetTables of(Facet facet, boolean numeric) {
    // Noting a use would cost as much as counting 10,000 matches.
    FacetTables known = byFacet.policy().getIfPresentQuietly(facet);
    return known != null
        ? known
        : byFacet.get(
            facet,
            _ ->
                new FacetTables(
                    facet, numeric, grown -> byFacet.asMap().replace(facet, grown, grown)));
  }
}
