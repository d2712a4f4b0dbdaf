/**
 * A query at its coordinator. {@link QueryBatcher} admits or sheds it, and gathers the evidence of
 * freshness for all the queries of a tick. Each then normally takes up to four rounds: a survey of
 * terms that are not cached, a pilot that guesses a floor, the ranking, and a fetch of text that
 * was too heavy to send with every node's hits.
 */
package quillstone.scatter.inquiry;
