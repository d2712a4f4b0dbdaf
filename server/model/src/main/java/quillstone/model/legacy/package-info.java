/** Reads what only earlier releases stored: the origins of copies, up to 5c2822c0. */
package quillstone.model.legacy;
