/**
 * Analyzers that a mapping defines, from Lucene's parts and by OpenSearch's names for them.
 *
 * <p>An {@link AnalyzerSpec} is what is stored. It builds a {@link ChainAnalyzer} of {@link
 * CharFilters}, one of the {@link Tokenizers} and {@link TokenFilters}, or one of the {@link
 * Languages}. A chain works within a {@link WorkBudget} that is counted in steps and not in time,
 * so that every replica can analyze a document that its coordinator could.
 */
package quillstone.analysis;
