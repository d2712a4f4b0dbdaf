/**
 * The answering side of a round, which leaves and relays share. A {@link Responder} turns errands
 * into {@link Order}s, and sends what is found for them back in as few messages as it can without
 * letting a slow shard or a costly query hold back the rest.
 */
package quillstone.scatter.serve;
