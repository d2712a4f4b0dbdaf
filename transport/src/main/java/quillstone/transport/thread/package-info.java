/** The real threads of a node: one for each core's loop, and a few for all of its sockets. */
package quillstone.transport.thread;
