/**
 * The table of a collection's words, which spares queries a survey. The words fall into
 * <i>slices</i>. One coordinator takes each slice's <i>census</i>: it has all shards count every
 * word that they hold, and adds that up. The others copy its result. No word is ever written to a
 * disk.
 */
@NullMarked
package quillstone.scatter.census;

import org.jspecify.annotations.NullMarked;
