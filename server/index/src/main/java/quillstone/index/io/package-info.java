/**
 * Sections of files that are written once, with a checksum for each <em>block</em>, and the memory
 * in which a node reads them. Numbers are little-endian.
 *
 * <p>No file is mapped. A {@link Section} is a range of anonymous addresses, which is filled by
 * system calls, and a block gets there only once it has passed its checksum. A block is
 * <em>pinned</em>, and stays until its section is closed, or else the {@link BlockPool} may evict
 * it once no {@link Lease} can be reading it.
 */
package quillstone.index.io;
