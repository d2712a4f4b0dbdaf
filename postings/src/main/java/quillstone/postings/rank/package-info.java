/**
 * The exact top k of a node's segments, by nominating from postings and scoring from rows.
 *
 * <p>A query is compiled twice. {@link Scorer} is its meaning: it reads one document's row and
 * gives Lucene's BM25 score, bit for bit. {@link Bound} is a cheap relaxation over postings that
 * never gives less. Only the scorer decides what is a hit, so a loose bound costs time and nothing
 * else.
 *
 * <p>{@link Ranker} makes one {@link Pass} over all segments for each {@link Leaf} of the bound,
 * the rarest first. A pass finds every document to whose score that leaf contributes and that may
 * reach the k-th best score so far. After it the leaf is <em>spent</em> and counts as absent. The
 * bar rises fast and the bounds fall fast, so the passes of common words seldom read anything.
 */
package quillstone.postings.rank;
