/**
 * Sections of files that are written once and then read in place, with a checksum for each block.
 * Numbers are little-endian.
 */
package quillstone.index.io;
