/**
 * The asking side of a round, which coordinators and relays share.
 *
 * <p>A {@link Gather} is one task on its way to a set of shards, and an attempt is the share of it
 * given to one peer. Shards that no live peer is working on are <em>rerouted</em> at once: that
 * moves load. Shards that are merely late are <em>hedged</em>: that adds load, so it draws on a
 * budget. Whichever answer comes first counts, and the others are cancelled.
 */
package quillstone.scatter.dispatch;
