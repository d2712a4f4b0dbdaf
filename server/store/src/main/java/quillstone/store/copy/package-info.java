/**
 * The move of shards between nodes. A segment spans shards and has masked text, so none is ever
 * sent. The sender <em>cuts</em> new ones of the shards' live documents straight into the stream,
 * which needs no room on its disk and no analysis. The few other versions are <em>loose</em>: they
 * go with their sources, and the receiver analyzes them.
 */
package quillstone.store.copy;
