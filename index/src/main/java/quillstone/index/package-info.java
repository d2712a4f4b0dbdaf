/**
 * One node's shard replicas: {@link NodeIndex} is their store and their searcher.
 *
 * <p>A write is analyzed once and appended to the node's <i>recent</i> changes, in memory. In the
 * same step the version that it replaces is <i>masked</i>, and a new <i>snapshot</i> is published,
 * so the write is searchable with no refresh. When the recent changes fill up they are
 * <i>frozen</i>, and a <i>fold</i> writes each shard's part of them as a new Lucene segment. A
 * <i>merge</i> joins a shard's segments. A <i>commit</i> makes what has been folded durable.
 *
 * <p>{@code disk} has the files, {@code state} the snapshots and their one writer, {@code upkeep}
 * the background work, and {@code search} the searches.
 */
package quillstone.index;
