/**
 * Snippets of a source, with the words that a query matched marked. The {@link FieldReader} takes a
 * field's text from the source. The {@link MatchFinder} analyzes only the places where an {@link
 * Opening} fits. The {@link FieldHighlighter} scores the groups of matches that would fit a
 * snippet, and has only the best ones cut by the {@link SnippetCutter}.
 */
package quillstone.search.highlight;
