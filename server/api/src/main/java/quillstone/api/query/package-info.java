/**
 * Turns OpenSearch's query language into analyzed {@link quillstone.model.search.Query}s that match
 * and score as OpenSearch's own Lucene queries do. A result names only mapped fields, each with
 * values of its type, and is within the limits of size and depth.
 */
package quillstone.api.query;
