/**
 * A shard's move between nodes as files, so that nothing is analyzed again. The files are the
 * shard's segments and a manifest that names only them.
 */
package quillstone.index.copy;
