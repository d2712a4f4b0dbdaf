/**
 * The lists of scrolls, of which three data nodes keep a copy. A list holds only ids, which a
 * deletion record keeps for good anyway, so erasure need not know of it. Any copy will do for any
 * page, and the loss of all gives an error.
 */
package quillstone.records.scrolls;
