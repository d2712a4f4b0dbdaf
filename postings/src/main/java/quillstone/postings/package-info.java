/**
 * One index of all the live documents of a node's shards, derived from the shards' own and searched
 * in memory. It answers a ranked search over hundreds of shards at the cost of one.
 *
 * <p>{@link NodePostings} takes each change into a short <em>tail</em>, and marks the version that
 * it replaces as dead. In the background, full tails and small or half-dead segments are packed
 * into larger segments. A {@link PostingsSnapshot} is the index at one moment, and searches it.
 */
package quillstone.postings;
