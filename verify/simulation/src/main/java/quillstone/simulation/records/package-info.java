/** Erasure and restore, run beside the workload, and what each must live up to. */
package quillstone.simulation.records;
