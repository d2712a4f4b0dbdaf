/**
 * The real threads of a node: one for each core's loop, and a few for the sockets that no loop
 * serves.
 */
package quillstone.transport.thread;
