/**
 * The form in which a document is kept once it has been analyzed.
 *
 * <p>A <em>row</em> is a document's fields in reading order, with each term replaced by its number
 * in some {@link TermDictionary}. Everything else in this module is derived from rows, so a text is
 * cut into terms once, and moving a document to another index only renumbers its row.
 */
package quillstone.postings.row;
