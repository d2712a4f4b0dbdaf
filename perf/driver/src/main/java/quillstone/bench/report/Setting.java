package quillstone.bench.report;

import java.util.List;

/**
 * What a figure must be given with.
 *
 * @param serverCores all the cores that the servers could use, or 0 if not known
 * @param queries {@code unique}, {@code busy}, {@code given} or {@code none}
 */
public record Setting(
    Engine engine,
    long documents,
    String corpus,
    long seed,
    int shards,
    int nodes,
    int serverCores,
    String queries,
    double writesPerQuery,
    List<String> faults,
    int drivers) {}
