/**
 * What goes wrong in a run. {@link Fault} lists the kinds, {@link Nemesis} picks them and their
 * moments, and {@link Disks} keeps the loss of stored data within what the promises cover.
 */
package quillstone.simulation.fault;
