/**
 * Counts matches by bucket. A {@link FacetCounter} counts each segment by itself and merges the
 * results. It uses a cached {@link BucketTable} where the segment has few enough buckets, and a
 * hash table otherwise.
 */
package quillstone.engine.search.facet;
