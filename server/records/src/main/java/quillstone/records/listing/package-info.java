/**
 * Reads shards in order of id, a page at a time. {@link Lister} asks, and {@link PageReader}
 * answers.
 *
 * <p>Each page has a freshness proof of its own, and no id is ever removed from a shard. So a walk
 * sees every write acknowledged before it began, or a later version, even if each page comes from
 * another replica. It is not a snapshot, and it holds nothing open between pages.
 */
package quillstone.records.listing;
