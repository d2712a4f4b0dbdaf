/**
 * {@code _search}, {@code _msearch} and {@code _count}. A request is parsed into a {@link
 * quillstone.model.search.Search} for the shards and the choices that only shape the response.
 * Every response says which shards it covers, and leaves before its timeout.
 */
package quillstone.api.search;
