/**
 * Searches as they pass through the cluster. A client's {@link Search} becomes {@link Task}s for
 * the shards. Their {@link Finding}s merge, in any grouping, into an {@link Answer} that says
 * exactly which shards it covers.
 */
package quillstone.model.search;
