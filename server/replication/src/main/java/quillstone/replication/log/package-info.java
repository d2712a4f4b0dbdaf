/**
 * A node's one log, which all its replicas share: segments of checksummed {@link Frame}s.
 *
 * <p>A position is (boot, count of frames that changed something). Boot numbers come from the
 * controllers, so a disk that went back in time never gives an old position a new meaning.
 */
package quillstone.replication.log;
