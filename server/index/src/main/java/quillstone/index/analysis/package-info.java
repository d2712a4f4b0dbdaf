/** Turns a document's source into the terms, positions and numbers that Lucene would index. */
package quillstone.index.analysis;
