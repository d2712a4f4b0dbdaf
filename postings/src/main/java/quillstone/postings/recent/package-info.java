/**
 * An in-memory index that takes documents one at a time and can be searched after each, with no
 * refresh. {@link RecentIndex} is the writer, {@link RecentSnapshot} is what it held at one moment,
 * and {@link RecentReader} shows a snapshot to Lucene's queries and to a fold. It knows nothing of
 * ids or deletions: its owner masks the documents that have been replaced.
 */
package quillstone.postings.recent;
