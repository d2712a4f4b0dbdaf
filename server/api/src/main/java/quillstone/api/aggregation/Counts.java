package quillstone.api.aggregation;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import quillstone.http.ApiException;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;
import quillstone.model.search.Value;

/** The counts of a search's facets, among all its matches or within one bucket. */
final class Counts {
  private static final int BUCKET_BYTES = 80;

  private final IntFunction<FacetCounts> byFacet;
  private final LongConsumer charge;
  private final TopHitsAggregation.Finder finder;
  private final Supplier<Stream<BytesRef>> keys;

  /** Those of all the matches, which keep the sums below. */
  private final Counts whole;

  private long shownBuckets;
  private long shownBytes;
  private long chargedBytes;

  Counts(List<FacetCounts> facets, LongConsumer charge, TopHitsAggregation.Finder finder) {
    this.finder = finder;
    keys = Stream::empty;
    this.charge = charge;
    byFacet = facets::get;
    whole = this;
  }

  private Counts(Counts outer, byte[] key) {
    byFacet = facet -> outer.of(facet).within(key);
    whole = outer.whole;
    charge = outer.charge;
    finder = outer.finder;
    keys = () -> Stream.concat(outer.keys.get(), Stream.of(new BytesRef(key)));
  }

  /** Those of the facet with this place in the search. */
  FacetCounts of(int facet) {
    return byFacet.apply(facet);
  }

  Counts within(Value key) {
    return new Counts(this, FacetCounts.keyOf(key));
  }

  Counts within(BytesRef key) {
    return new Counts(this, BytesRef.deepCopyOf(key).bytes);
  }

  /** Those of the buckets that it is within, the outermost first. */
  List<BytesRef> keys() {
    return keys.get().toList();
  }

  TopHitsAggregation.Finder finder() {
    return finder;
  }

  /** Notes that so many more buckets will be written, and throws if they are then too many. */
  void show(String aggregation, long buckets, long otherBytes) {
    whole.shownBuckets += buckets;
    whole.shownBytes += BUCKET_BYTES * buckets + otherBytes;
    if (whole.shownBuckets > Aggregation.MAX_BUCKETS
        || whole.shownBytes > 2 * Finding.MAX_FACET_BYTES) {
      throw new ApiException(
          400,
          "too_many_buckets_exception",
          ("[%s] takes this search over %d buckets, or %d MiB of them: use a longer interval,"
                  + " [min_doc_count] 1, a smaller [size] or fewer aggregations")
              .formatted(
                  aggregation, Aggregation.MAX_BUCKETS, 2 * (Finding.MAX_FACET_BYTES >> 20)));
    }
    if (whole.shownBytes - whole.chargedBytes > Finding.SMALL_BYTES) {
      charge.accept(whole.shownBytes - whole.chargedBytes);
      whole.chargedBytes = whole.shownBytes;
    }
  }

  /** About the length of what will be written. */
  long shownBytes() {
    return whole.shownBytes;
  }
}
