/**
 * The standard workload, as a plain library with no I/O to a cluster.
 *
 * <p>A {@link quillstone.bench.workload.Corpus} computes any <em>revision</em> of any document from
 * its <em>number</em>. A {@link quillstone.bench.workload.QueryMix} draws queries from the corpus,
 * a {@link quillstone.bench.workload.WriteMix} picks writes, and a {@link
 * quillstone.bench.workload.Arrivals} says when each is due. The same seed gives the same workload
 * on any machine. Figures are comparable between commits only while this package stays the same.
 */
package quillstone.bench.workload;
