/**
 * Runs writes and linearizable reads. It keeps nothing that must survive.
 *
 * <p>An {@link Operation} first has its id's version read from a majority ({@link VersionRound}),
 * which also gives a write its stamp. If the answer will rest on that version, the version is
 * settled ({@link ReadRepair}). Then a write is stored and marked ({@link StoreRound}). Each step
 * works on a batch of operations of one group. Where ballots are involved, a {@link Proposer}
 * chooses the steps.
 */
package quillstone.replication.coordinator;
