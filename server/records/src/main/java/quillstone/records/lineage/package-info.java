/**
 * Makes a takedown hold in every collection of a <em>lineage</em>: the successive collections of
 * one name, and those between which an alias has moved. Each member keeps all the takedowns in its
 * own shards. A lineage whose members have changed is <em>unsettled</em> until they have exchanged
 * them. journal/collections.md has the protocol.
 */
package quillstone.records.lineage;
