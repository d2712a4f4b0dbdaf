/**
 * Copies documents between collections. An alias that moves from a collection to its whole copy
 * loses no acknowledged write: see journal/reindexing.md.
 */
package quillstone.records.reindex;
