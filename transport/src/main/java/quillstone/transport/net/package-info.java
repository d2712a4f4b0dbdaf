/**
 * The network between nodes, over TCP.
 *
 * <p>Two nodes share up to one connection for each {@link quillstone.transport.net.Lane}, opened by
 * whichever first has something to send. A frame is a 4-byte length, a protocol id and a message.
 * The first frame is the caller's {@link quillstone.transport.net.Hello}. Nothing is resent: a
 * message that meets a full queue or a broken connection is dropped and counted.
 */
package quillstone.transport.net;
