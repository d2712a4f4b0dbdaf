/**
 * Snippets of a source, with the words that a query matched marked. The {@link MatchFinder} finds
 * those words without analyzing most of the text. The {@link FieldHighlighter} scores the groups of
 * matches that would fit a snippet, and has only the best ones cut by the {@link SnippetCutter}.
 */
package quillstone.engine.highlight;
