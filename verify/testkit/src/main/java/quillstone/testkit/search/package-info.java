/**
 * Search done the slow and obvious way, to test the fast ways against. {@link BruteForce} reads
 * every document for every task, {@link RandomCorpus} and {@link RandomQueries} make its inputs,
 * and {@link MemorySearcher} puts it behind a simulated node's store.
 */
package quillstone.testkit.search;
