/**
 * Keeps three replicas of every shard, with no leader, so that an acknowledged write is never lost
 * and never unseen.
 *
 * <h2>Why a takedown stays down</h2>
 *
 * <ol>
 *   <li>A takedown's version is above every other, a replica keeps the greatest version that it has
 *       seen, and no record of a deletion is ever dropped. So a replica that has the takedown has
 *       it for good, whatever reaches it later and in whatever order.
 *   <li>It is acknowledged only once it is <em>settled</em>: two replicas have it durably, and the
 *       third either has it too or is marked at the controllers as missing it ({@code
 *       coordinator.Storing}).
 *   <li>A replica answers a query only if it has made up for every mark read after the query began,
 *       or has since taken all that a peer holds ({@code replica.Proofs}).
 *   <li>A replica that starts may have lost the takedown with its disk. It does nothing that counts
 *       until it has copied from a peer all that its seat ever acknowledged ({@code
 *       replica.Recovery}).
 * </ol>
 *
 * <p>Every class here is owned by one {@link quillstone.model.runtime.Loop}, and takes time,
 * randomness, the network and the disk from outside.
 */
package quillstone.replication;
