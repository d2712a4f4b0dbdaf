/**
 * Reads index folders of format 1, in which each shard had Lucene segments of its own. Only their
 * rows and bodies are read, so no Lucene codec is needed.
 */
package quillstone.store.legacy;
