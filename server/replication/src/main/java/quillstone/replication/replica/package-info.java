/**
 * A data node's part in replication. {@link Replica} starts it, {@link Responder} answers
 * coordinators and peers, and {@link Proofs} decides whether a query may be answered.
 *
 * <p>For each group that concerns it the node has one {@link Duty}, which lasts for one view:
 * {@link Following} while it serves, {@link Recovery} until it does, and {@link MovingIn} while the
 * shards are moving to it. All three copy from peers by the same {@link Pull}.
 */
package quillstone.replication.replica;
