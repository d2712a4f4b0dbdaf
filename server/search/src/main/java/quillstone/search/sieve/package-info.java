/**
 * Ranks the documents of a young table, with arrays that each thread reuses.
 *
 * <p>Bounds on scores are whole <em>units</em>. The sieve adds them up list by list, shortest
 * first, and drops each <em>candidate</em> as soon as it cannot reach the <em>need</em>. It only
 * has to keep every hit: the scorer decides which of the few survivors are.
 */
package quillstone.search.sieve;
