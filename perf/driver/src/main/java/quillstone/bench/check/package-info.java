/**
 * Judges a server's answers.
 *
 * <p>The {@link quillstone.bench.check.Ledger} records each write that was sent and how it ended.
 * {@link quillstone.bench.check.AnswerCheck} holds every answer against it. An {@link
 * quillstone.bench.check.Audit} ranks the whole corpus for a sample of answers, with none of the
 * server's code. No check compares the clocks of two machines. A document's revision r is written
 * with the external version r + 1.
 */
package quillstone.bench.check;
