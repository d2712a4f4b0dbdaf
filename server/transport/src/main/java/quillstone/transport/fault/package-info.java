/**
 * Injected faults. Each wraps the network, the disk or the searcher from below, so no other code
 * knows that one is on.
 */
package quillstone.transport.fault;
