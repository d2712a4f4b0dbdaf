/**
 * The network between nodes, over TCP.
 *
 * <p>Two nodes share up to one connection for each {@link quillstone.transport.net.Lane}, opened by
 * whichever first has something to send. A frame is a 4-byte length, a protocol id and a message.
 * No message passes before the {@link quillstone.transport.net.Handshakes handshake} has shown that
 * both ends are of one cluster. Nothing is resent: a message that meets a full queue or a broken
 * connection is dropped and counted.
 */
package quillstone.transport.net;
