/** Reads what only earlier releases stored: the postings and pairs of segments of version 4. */
package quillstone.index.legacy;
