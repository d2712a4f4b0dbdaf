/**
 * The files of a node's shards.
 *
 * <p>A shard's index is a set of immutable {@link Segment}s. Each is one file that holds a Lucene
 * segment, and a {@link Row} for each of its versions: documents first, numbered as Lucene numbers
 * them, then deletion records. A {@link Mask} hides the rows that have been superseded. The {@link
 * Manifest} names every shard's segments and masks, and is the only file that is ever replaced.
 */
package quillstone.index.disk;
