/**
 * A query as a flat list of nodes with their final weights, and the scorer over it, which know
 * nothing of how documents are stored.
 */
package quillstone.search.program;
