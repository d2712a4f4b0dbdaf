/**
 * Runs the real replication, control and scatter-gather cores in a simulated world, under faults.
 *
 * <p>A {@link Simulation} is one seed: it draws a cluster, a workload and faults, has the oracle
 * judge every answer, and then heals everything and demands that the cluster recovers. {@link
 * Campaign} runs many seeds.
 */
package quillstone.simulation;
