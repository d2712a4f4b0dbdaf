/**
 * The searchable section of a segment file: how it is written, and how it is read in place.
 *
 * <p>Documents are numbered by shard, then by any sort fields, and then by id. So a shard is a
 * range of documents, and a search of a few shards reads only their parts of each list.
 *
 * <p>For each field the section holds every term's postings, tiers and pairs, with long extents of
 * positions between them, and then the dictionary, lengths and column. The ids and a directory
 * follow. Postings and positions are brought into memory when a search asks for them, and all else
 * is pinned there when the section is opened.
 */
package quillstone.index.format;
