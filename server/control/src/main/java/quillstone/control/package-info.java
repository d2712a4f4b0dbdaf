/**
 * What every node may ask of the controllers: see {@link Controllers}.
 *
 * <p>Three or five controllers agree on one log of commands. Applying it gives the {@link
 * quillstone.control.state.ClusterState}, of which each node keeps a copy.
 */
package quillstone.control;
