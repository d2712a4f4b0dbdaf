/**
 * Snippets of a source, with the words that a query matched marked. Lucene's highlighter chooses
 * them. The {@link Skimmer} and {@link Fragments} keep it from reading all of a long filing.
 */
package quillstone.index.highlight;
