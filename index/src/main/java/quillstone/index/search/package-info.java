/**
 * Searches over a snapshot. The {@link Searcher} pins one and queues an {@link Execution} for each
 * job. That walks the {@link Leaf}s of the job's shards in short {@link Steps}, and gives each leaf
 * to a {@link Tally}: a {@link Ranking} or a {@link Measuring}. Between steps the job may be
 * abandoned, or the {@link Scheduler} may put it in the {@link Backlog}, behind cheaper ones.
 */
package quillstone.index.search;
