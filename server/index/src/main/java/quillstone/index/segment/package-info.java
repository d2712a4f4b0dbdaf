/**
 * What a search reads of a segment, whether it has been written to a file or is still in the write
 * buffer.
 *
 * <p>A {@link quillstone.index.segment.Segment} numbers its documents from 0, and never changes.
 * Which of them are dead is kept beside it, in {@link quillstone.index.segment.Deletions}. Sets of
 * documents are bits, handled a {@link quillstone.index.segment.DocWindow} at a time.
 *
 * <p>A <em>posting</em> says that a document holds a term. Its <em>rank</em> is its place among the
 * term's postings, and its <em>impact</em> is one byte that bounds its score.
 */
package quillstone.index.segment;
