/**
 * Copies documents between collections. A name that passes between two of them loses no
 * acknowledged write: see journal/record-of-copies.md.
 */
package quillstone.records.reindex;
