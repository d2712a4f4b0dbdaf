/**
 * The network between nodes, over TCP.
 *
 * <p>A loop's small messages take a connection that {@linkplain
 * quillstone.transport.net.LoopPairing the two loops serve themselves}. For all others two nodes
 * share up to one connection for each {@link quillstone.transport.net.Lane}. Whichever first has
 * something to send opens it. A frame is a 4-byte length, a protocol id and a message. No message
 * passes before the {@link quillstone.transport.net.Handshakes handshake} has shown that both ends
 * are of one cluster. Nothing is resent: a message that meets a full queue or a broken connection
 * is dropped and counted.
 */
package quillstone.transport.net;
