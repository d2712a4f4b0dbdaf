package quillstone.search.facet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import quillstone.model.runtime.HeapShare;
import quillstone.model.search.Facet;

/**
 * A collection's {@link FacetTables}, in a bounded share of the heap that all have together.
 * Thread-safe.
 */
public final class BucketTables {
  /**
   * They then start afresh, without the buckets whose documents have all gone. Each lives up to
   * twice as long, so that the nodes do not all fill theirs again at once.
   */
  private static final Duration LEAST_LIFE = Duration.ofMinutes(30);

  /** One collection's facet. Another may have a field of the same name. */
  private record Key(BucketTables owner, Facet facet) {}

  private final Cache<Key, FacetTables> byFacet;

  public BucketTables() {
    this(
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfter(Expiry.creating((Key _, FacetTables _) -> life()))
            .maximumWeight(HeapShare.BUCKET_TABLES.bytes())
            .weigher((Key _, FacetTables tables) -> tables.heapBytes())
            .build());
  }

  private BucketTables(Cache<Key, FacetTables> byFacet) {
    this.byFacet = byFacet;
  }

  /** Those of a further collection, within the same share. */
  public BucketTables forAnotherCollection() {
    return new BucketTables(byFacet);
  }

  private static Duration life() {
    return LEAST_LIFE.plusMillis(ThreadLocalRandom.current().nextLong(LEAST_LIFE.toMillis()));
  }

  FacetTables of(Facet facet, boolean numeric) {
    var key = new Key(this, facet);
    // Noting a use would cost as much as counting 10,000 matches.
    FacetTables known = byFacet.policy().getIfPresentQuietly(key);
    return known != null
        ? known
        : byFacet.get(
            key,
            _ ->
                new FacetTables(
                    facet, numeric, grown -> byFacet.asMap().replace(key, grown, grown)));
  }
}
