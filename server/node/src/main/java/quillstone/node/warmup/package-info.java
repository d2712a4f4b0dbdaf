/**
 * Loads and compiles the path of a request before a client pays for it, since a cold JVM spends
 * several deadlines on its first search. Nothing here touches the node's data, peers or metrics.
 */
package quillstone.node.warmup;
