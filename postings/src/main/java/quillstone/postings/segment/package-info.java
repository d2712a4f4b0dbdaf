/**
 * Segments: up to 262,144 documents of any shards, as rows with postings that point at them.
 *
 * <p>Postings here only <em>nominate</em> documents. Each says that a document may hold a term or a
 * phrase, with an <em>impact</em> that its score cannot exceed. The score itself always comes from
 * the row. So postings may be lossy, and need neither frequencies nor positions.
 *
 * <p>A {@link TailSegment} is what a growing index on the heap held at one moment. A {@link
 * PackedSegment} is immutable and off the heap. There a <em>dense</em> term, one in many documents,
 * has a byte for every document, and any other term has a list. Each list entry carries a
 * <em>signature</em> of the commoner terms beside it, and two dense terms in a row have a list of
 * their own. Those two things find phrases.
 */
package quillstone.postings.segment;
