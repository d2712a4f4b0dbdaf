/**
 * A written segment's words once more, in a form that takes about three times the memory and is far
 * cheaper to search. It is derived from the segment, is never stored, and changes no answer.
 *
 * <ul>
 *   <li>One cache miss finds a word, and its postings are plain ints.
 *   <li>A common word has a bit and a byte for every document.
 *   <li>Any two words that stand side by side have postings of their own, unless one is rare. So a
 *       phrase of two words needs no positions, and a longer one seldom does.
 *   <li>The lists lie in the order of their words, so a prefix is one stretch of memory.
 * </ul>
 *
 * <p>Positions, lengths, columns and ids stay with the segment. Offsets count ints.
 */
package quillstone.index.unpacked;
