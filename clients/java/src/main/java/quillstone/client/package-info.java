/**
 * A thin asynchronous client of the HTTP API.
 *
 * <p>A <em>call</em> is one {@link quillstone.client.Request} and its answer. It makes one or more
 * <em>attempts</em>, each on another coordinator. A <em>hedge</em> is a further attempt at a read
 * while the first is still out. A write is sent again only when it is certain that the earlier
 * attempt wrote nothing.
 */
package quillstone.client;
