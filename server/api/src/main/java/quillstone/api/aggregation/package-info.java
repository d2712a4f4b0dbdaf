/**
 * Reads a search's aggregations, and writes their results. A tree of them becomes a flat list of
 * facets, each of which names the filters and buckets around it.
 */
package quillstone.api.aggregation;
