/**
 * A query at its coordinator. {@link Reception} admits or sheds it, puts it in a batch, and gathers
 * the batch's evidence of freshness. The query then takes up to three rounds over the shards: one
 * to measure terms that are not cached, one to rank, and one to fetch text that was too heavy to
 * send with every node's hits.
 */
package quillstone.scatter.inquiry;
