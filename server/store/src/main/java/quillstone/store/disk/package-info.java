/**
 * The files of an index. There are two kinds: segments, and the one manifest that names them.
 *
 * <p>A segment file never changes, and may hold versions of many shards. It has either documents or
 * <em>tombstones</em>, the versions that deletes and takedowns leave. The two are kept apart since
 * tombstones are never dropped: erasing a document must not rewrite years of them.
 */
package quillstone.store.disk;
