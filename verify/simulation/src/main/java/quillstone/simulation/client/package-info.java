/** What clients ask of a simulated cluster. The oracle judges every answer. */
package quillstone.simulation.client;
