/**
 * Counts matches by bucket. A {@link FacetCounter} counts each segment by itself and merges the
 * results. It uses a cached {@link BucketTable} where the segment has few enough buckets, and
 * otherwise counts by ordinal. A write buffer is counted in a hash table.
 */
package quillstone.engine.search.facet;
