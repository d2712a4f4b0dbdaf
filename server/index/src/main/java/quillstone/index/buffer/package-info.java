/**
 * The segment that takes fresh writes, on the heap. One thread appends to arrays whose old entries
 * never change, so a snapshot is a count and a few references, and any thread may search it.
 */
package quillstone.index.buffer;
