/**
 * The table of common words, which spares most queries a survey. The words fall into <i>slices</i>.
 * One coordinator takes each slice's <i>census</i>: it lists the words that a sample of the shards
 * holds, and counts them on all shards. The others copy its result. No word is ever written to a
 * disk.
 */
@NullMarked
package quillstone.scatter.census;

import org.jspecify.annotations.NullMarked;
