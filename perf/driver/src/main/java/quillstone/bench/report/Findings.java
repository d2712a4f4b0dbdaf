package quillstone.bench.report;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quillstone.bench.check.Violation;

/**
 * What the checks found in a whole run, its warm-up included.
 *
 * @param answers how many were checked against the ledger
 * @param probes how many of those looked for a document just written
 * @param auditedUnderLoad answers held against exhaustive search, within bounds on the statistics
 * @param auditedAtRest answers held against it with no writes in flight and fresh statistics
 * @param examples the first few violations
 */
public record Findings(
    long answers,
    long probes,
    long auditedUnderLoad,
    long auditedAtRest,
    Map<Violation.Kind, Long> violations,
    List<Violation> examples) {
  public static final Findings NONE = new Findings(0, 0, 0, 0, Map.of(), List.of());

  Findings plus(Findings other) {
    return new Findings(
        answers + other.answers,
        probes + other.probes,
        auditedUnderLoad + other.auditedUnderLoad,
        auditedAtRest + other.auditedAtRest,
        Merging.byKey(violations, other.violations, Long::sum),
        Stream.concat(examples.stream(), other.examples.stream()).toList());
  }
}
