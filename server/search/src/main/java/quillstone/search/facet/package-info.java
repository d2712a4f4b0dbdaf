/**
 * Counts matches by bucket. A {@link FacetCounter} takes one segment after another. Those with a
 * cached {@link BucketTable} share one array of counts. One with too many buckets is counted by
 * ordinal, a write buffer in a hash table, and their results are merged by key.
 *
 * <p>A {@link MatchCounter} is the way in. It has one such counter for each filter of the facets. A
 * facet whose buckets have details is counted by a tree of {@link SlotCounter}s.
 */
package quillstone.search.facet;
