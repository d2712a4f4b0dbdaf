/**
 * What passes between the levels of the query path. A {@link Request} carries errands down, each
 * one task on some shards. A {@link Reply} carries {@link Part}s up, each exact for the shards that
 * it names, and a {@link Tally} joins parts that share no shard.
 */
package quillstone.scatter.message;
