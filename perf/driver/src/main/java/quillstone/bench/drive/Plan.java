package quillstone.bench.drive;

import java.util.Set;
import quillstone.bench.cluster.Fault;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;

/**
 * What a driver sends.
 *
 * @param share its place among the drivers
 * @param seed for the writes, the arrival times and the pauses
 * @param faults applied in each measured step
 * @param audited how many answers of each step are held against exhaustive search
 */
public record Plan(
    Corpus corpus,
    Share share,
    QueryMix queries,
    double writesPerQuery,
    long seed,
    Set<Fault> faults,
    int audited) {}
