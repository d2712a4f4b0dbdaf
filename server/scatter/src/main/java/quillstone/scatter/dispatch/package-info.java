/**
 * The asking side of the query path, which coordinators and relays share. It has one rule:
 *
 * <blockquote>
 *
 * At each tick, send one message to each copyset, to its next replica that is not late. It carries
 * the new tasks, and whatever has been declined or is overdue elsewhere.
 *
 * </blockquote>
 *
 * <p>Between long ticks, the {@link Express} carries the little that must not wait for one.
 *
 * <p>A {@link Gather} is one task on its way to its shards. It waits in each copyset's {@link
 * ShardQueue} for the {@link Ticker} as an {@link Attempt}, and then goes in a {@link Call} to a
 * {@link Peer}, which is chosen by its {@link Liveness} and its {@link WaitEstimate}. The {@link
 * Hedger} puts the shards of an overdue attempt back in the queue, within that copyset's {@link
 * HedgeBudget}. A cell and its relays have the shape of a copyset and its replicas, so the same
 * rule serves both.
 */
package quillstone.scatter.dispatch;
