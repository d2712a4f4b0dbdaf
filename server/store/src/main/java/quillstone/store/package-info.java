/**
 * A node's shard replicas on disk: {@link SegmentStore}, and the snapshots that it gives searches.
 *
 * <p>A write is analyzed once and added to a <em>write buffer</em> in memory. In the same step the
 * document that it replaces is <em>masked</em>, and a new snapshot is published, so the write is
 * searchable with no refresh. A full buffer is <em>frozen</em>, and a <em>flush</em> writes it as a
 * segment that spans all its shards. A <em>merge</em> joins segments, and leaves out what is
 * masked. A <em>commit</em> makes one snapshot durable.
 *
 * <p>{@code disk} has the files, {@code state} the snapshots and their one writer, {@code upkeep}
 * the background work, {@code copy} the moves, and {@code legacy} the migration of older folders.
 */
package quillstone.store;
