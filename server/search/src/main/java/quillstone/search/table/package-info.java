/**
 * The <em>young table</em>: a second index, in spare memory, of the documents in a small store, or
 * in as many of its smallest segments as fit. It is a cache: any segment that it does not cover in
 * some snapshot is searched as if there were no table.
 *
 * <p>A <em>key</em> is a word, a pair of neighbouring words that are not rare, a prefix, or a
 * bucket of numbers. Keys are exact, and each is known by its <em>handle</em>, the address of its
 * slot. A key has a <em>list</em> of postings, each an int with a document above an impact. A
 * common key is also <em>dense</em>: it has a byte for every document. The table has no positions
 * and no exact numbers: the segments settle what it leaves in doubt.
 *
 * <p>The table numbers documents in order of arrival, and never removes one. A flush or a merge
 * changes only the map from its documents to the segments', and a document is live if the snapshot
 * says so. When too much of it is dead, another is built.
 *
 * <p>One thread at a time appends, while any number read without a lock.
 */
package quillstone.search.table;
