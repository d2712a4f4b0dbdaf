/** Measurements of design choices, made with the real cores in simulated time. */
package quillstone.simulation.study;
