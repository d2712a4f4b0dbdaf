/**
 * Where the documents of a shard come from when the index starts to hold it: from rows that were
 * saved, or else from their sources, which takes several times as long.
 */
package quillstone.postings.load;
