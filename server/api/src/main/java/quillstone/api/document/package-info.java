/**
 * Writes and linearizable reads of documents. A status tells the caller one of three things: the
 * write is acknowledged, it was refused and never will take effect, or (500) its fate is unknown.
 */
package quillstone.api.document;
