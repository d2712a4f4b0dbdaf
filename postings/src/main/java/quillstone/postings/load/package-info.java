/** Turns the shards' own Lucene segments back into rows, so that a start analyzes no text. */
package quillstone.postings.load;
