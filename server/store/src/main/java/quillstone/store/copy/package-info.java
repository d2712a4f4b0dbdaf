/**
 * A shard's move between nodes. Segments span shards, so what moves is the shard's current versions
 * with their packed bodies, and the receiver analyzes them. That costs what the shard holds, needs
 * no room on the sender's disk, and carries no dead text.
 */
package quillstone.store.copy;
