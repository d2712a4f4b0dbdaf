/**
 * Counts matches by bucket. A {@link FacetCounter} takes one segment after another. Those with a
 * cached {@link BucketTable} share one array of counts. One with too many buckets is counted by
 * ordinal, a write buffer in a hash table, and their results are merged by key.
 */
package quillstone.search.facet;
