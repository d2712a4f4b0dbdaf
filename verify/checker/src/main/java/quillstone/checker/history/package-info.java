/**
 * What clients sent and got back, as one sequence of events.
 *
 * <p>A request is appended before its first byte is sent, and its answer after the last byte has
 * arrived. So if an answer precedes a request in the history, it did so in real time too, and no
 * clock is needed to order them. A <em>key</em> is a document's number, and every write has a
 * number of its own, from which the content of a put follows.
 */
package quillstone.checker.history;
