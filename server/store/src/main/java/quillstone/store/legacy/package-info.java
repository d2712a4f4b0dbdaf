/**
 * Reads what only earlier releases stored: index folders of format 1, and the damaged segments of
 * f9b1651, which have no spare dictionary.
 *
 * <p>In format 1 each shard had Lucene segments of its own. Only their rows and bodies are read, so
 * no Lucene codec is needed.
 */
package quillstone.store.legacy;
