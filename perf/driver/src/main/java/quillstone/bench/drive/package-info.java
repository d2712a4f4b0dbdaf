/**
 * Sends the workload and times it.
 *
 * <p>One thread, the <em>pacer</em>, draws each request and hands it to a client when it is due. It
 * never waits for an answer in an open loop, and latency counts from the moment due, so a stall
 * anywhere is charged in full. The clients' threads check the answers.
 */
package quillstone.bench.drive;
