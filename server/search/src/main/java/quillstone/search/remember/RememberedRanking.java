package quillstone.search.remember;

import quillstone.index.segment.Segment;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Codec;

/**
 * The best documents of some shards in some written segments. No other that was live there scored
 * more than the bar. Floats are held as their bits.
 *
 * @param check the part of the query's digest that is not its key
 * @param factors see {@link ScoreFactors}
 * @param segments their serial numbers
 * @param deletions how many of each one's documents were dead
 * @param docs the best first, each beneath the place of its segment. A write buffer's is -1.
 * @param cutsTies whether documents that tie with the bar were left out, for their greater ids
 */
record RememberedRanking(
    long check,
    ShardSet shards,
    int[] factors,
    long[] segments,
    int[] deletions,
    int[] docs,
    int[] scores,
    float bar,
    boolean cutsTies) {
  static final Codec<RememberedRanking> CODEC = Codec.of(RememberedRanking.class);

  static final int DOC_BITS = Integer.numberOfTrailingZeros(Segment.MAX_DOCUMENTS);
  static final int MAX_SEGMENTS = 1 << (Integer.SIZE - 1 - DOC_BITS);

  float score(int hit) {
    return Float.intBitsToFloat(scores[hit]);
  }

  /** A place among {@link #segments}, or -1. */
  int segment(int hit) {
    return docs[hit] >> DOC_BITS;
  }

  int doc(int hit) {
    return docs[hit] & ((1 << DOC_BITS) - 1);
  }
}
