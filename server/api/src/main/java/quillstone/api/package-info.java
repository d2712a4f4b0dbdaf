/**
 * The HTTP API, a subset of OpenSearch's. {@link quillstone.api.CollectionApi} gives the routes
 * that write, read and search, and {@code http} serves them. Requests are checked in full here, so
 * that nothing behind this module meets bad input.
 */
package quillstone.api;
