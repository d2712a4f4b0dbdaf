/**
 * Finds and scores a query's matches in segments, exactly as Lucene's BM25 would.
 *
 * <p>A {@link quillstone.engine.match.QueryPlan} is compiled once, and bound to each segment as a
 * tree of matchers. A {@link quillstone.engine.match.SegmentSearch} takes the live documents of the
 * wanted shards through that tree, a window of bits at a time. The same tree serves two needs:
 *
 * <ul>
 *   <li>To count, sort or facet, it leaves exactly the matches.
 *   <li>To rank, it is told the score that a document must reach, and leaves those that may. It
 *       decides from impacts alone, first 64 documents at a time and then in batches. The few that
 *       are left are scored one by one. Only that last step decides what is a hit, so a loose bound
 *       costs time and nothing else.
 * </ul>
 */
package quillstone.engine.match;
