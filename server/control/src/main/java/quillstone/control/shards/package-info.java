/**
 * What the controllers know about each shard, and the rules by which it changes. Everything here is
 * immutable and deterministic.
 *
 * <p>Shards with the same members and history form a {@link Group}, so that a restart or a mark
 * changes one entry and not hundreds. A group has three {@link Seat}s and a <em>view</em>, which
 * rises whenever a member starts, loses its copy or is replaced.
 *
 * <p>The invariant that the rest of the system relies on: for every acknowledged write and every
 * serving seat, either the seat's node holds the write durably, or the seat has a mark that covers
 * it.
 */
package quillstone.control.shards;
