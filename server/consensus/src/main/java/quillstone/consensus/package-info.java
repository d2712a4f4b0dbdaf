/**
 * The controllers' log on Apache Ratis: see {@link RatisConsensus}.
 *
 * <p>Ratis speaks through the node's own network, so control traffic shares its port, its security
 * and its injected faults. That is also the place from which a controller that may have forgotten
 * its promises is kept out of elections.
 */
package quillstone.consensus;
