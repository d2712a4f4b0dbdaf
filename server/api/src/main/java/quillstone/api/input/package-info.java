/**
 * What requests of several kinds have in common: strictly read JSON, index names, ids and the
 * wanted part of a source. Whatever is not understood gets a 400 that names it.
 */
package quillstone.api.input;
