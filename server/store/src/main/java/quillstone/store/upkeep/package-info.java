/** The background work of a store: flushes, merges, commits, erasure and the search for damage. */
package quillstone.store.upkeep;
