/**
 * Has a node's code compiled while no client needs the node, which takes the JVM a minute of
 * processor time. The node <i>practises</i>: it searches and writes to a whole cluster of its own
 * inside its process, and ranks its own stored documents. The compiled code belongs to the classes,
 * so the real node has it too, and they share little else.
 *
 * <p>The practice cluster has only made-up documents, and its own meters, folders and keys. Stored
 * text never reaches it, a socket or a file. See journal/practice.md.
 */
package quillstone.node.practice;
