/**
 * How a replica proves that it holds every write acknowledged before a query began. The coordinator
 * gathers {@link Evidence} after the query arrives, and the replica's {@link Prover} judges it.
 */
package quillstone.model.freshness;
