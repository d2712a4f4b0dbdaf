/**
 * A whole cluster in a simulated world: the real cores, wired as a node wires them, over an
 * in-memory store and a {@link Register} in place of Raft.
 */
package quillstone.simulation.cluster;
