/**
 * Finds where in one text the words of a proximity query stand as its rule says. Ranking fills a
 * {@link RuleFinder} with positions from a segment, and highlighting with those that it analyzes,
 * so the two agree.
 */
package quillstone.search.proximity;
