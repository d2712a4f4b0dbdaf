/**
 * Finds and scores a query's matches in segments, exactly as Lucene's BM25 would.
 *
 * <p>A {@link quillstone.search.match.QueryPlan} is compiled once, and bound to segments as a tree
 * of matchers. A {@link quillstone.search.match.PassRanker} has one tree for many segments, and a
 * {@link quillstone.search.match.SegmentSearch} one for the windows of a single segment.
 *
 * <ul>
 *   <li>A <em>pass</em> takes its candidates from one word, and looks them up in the others. Most
 *       searches for the best hits need only a few short ones.
 *   <li>A <em>window</em> has a bit for each live document of a stretch, and the tree narrows it.
 *       To count, sort or facet, it leaves exactly the matches. To rank what passes would find too
 *       dear, it leaves those that may reach the bar.
 * </ul>
 *
 * <p>Both decide from impacts alone. The few candidates that are left go to one exact scorer. Only
 * that last step decides what is a hit, so a loose bound costs time and nothing else.
 */
package quillstone.search.match;
