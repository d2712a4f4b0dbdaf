package quillstone.engine.segment;

import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.apache.lucene.util.BytesRef;

/**
 * Each document's terms in the order of its text, as numbers.
 *
 * @param numbers gives a term's number, which is negative if no document has it
 * @param rows gives a document's numbers. A negative one stands for some empty positions.
 */
public record DocumentRows(
    int termCount, ToIntFunction<BytesRef> numbers, IntFunction<int[]> rows) {}
