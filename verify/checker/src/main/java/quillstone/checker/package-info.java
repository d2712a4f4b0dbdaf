/**
 * Checks a running cluster against its promises, from outside.
 *
 * <p>The checker shares no code with Quillstone. It uses HTTP, the command line, {@code
 * cluster.json} and signals. {@code load} sends requests, {@code fault} breaks the cluster, both
 * append to the {@code history}, and {@code judge} reads nothing but that history.
 */
package quillstone.checker;
