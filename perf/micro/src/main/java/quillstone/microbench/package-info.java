/**
 * Ranks the same queries on the same Lucene indexes twice in one process, with plain Lucene and
 * with the index that a node derives from them, and compares the answers and the CPU time. It is
 * run by {@code perf/scripts/ranking}.
 */
package quillstone.microbench;
