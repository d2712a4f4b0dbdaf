package quillstone.index.segment;

import java.util.function.IntFunction;
import quillstone.index.analysis.TermTable;

/**
 * Each document's terms in the order of its text, as their numbers in a table.
 *
 * @param rows gives a document's numbers. A negative one stands for some empty positions.
 */
public record DocumentRows(TermTable terms, IntFunction<int[]> rows) {}
