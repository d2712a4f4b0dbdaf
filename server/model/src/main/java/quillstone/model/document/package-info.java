/**
 * Documents as versioned registers. A replica keeps the greatest {@link Version} that it has seen
 * of each id, so {@link Change}s commute, and a takedown, being greatest, stays.
 */
package quillstone.model.document;
