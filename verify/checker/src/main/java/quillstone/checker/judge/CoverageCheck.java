package quillstone.checker.judge;

import java.util.BitSet;
import java.util.regex.Pattern;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Result.Coverage;

/** Checks that all the ways in which an answer states its coverage agree. */
final class CoverageCheck {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,7})(?:-(\\d{1,7}))?");

  private CoverageCheck() {}

  /** Returns the covered shards. */
  static BitSet check(Coverage coverage, int shards, boolean strict, Violations violations) {
    BitSet covered = parse(coverage.covered());
    BitSet missing = parse(coverage.missing());
    var rest = (BitSet) covered.clone();
    rest.flip(0, shards);
    boolean partial = !missing.isEmpty();
    if (!rest.equals(missing)
        || covered.length() > shards
        || coverage.partial() != partial
        || coverage.timedOut() != partial
        || coverage.total() != shards
        || coverage.successful() != covered.cardinality()
        || coverage.failed() != missing.cardinality()) {
      violations.add(Promise.HONEST_COVERAGE, () -> "the coverage contradicts itself");
    } else if (partial && strict) {
      violations.add(Promise.HONEST_COVERAGE, () -> "a partial answer was forbidden");
    }
    return covered;
  }

  private static BitSet parse(String ranges) {
    var shards = new BitSet();
    for (var range = RANGE.matcher(ranges); range.find(); ) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      shards.set(first, Math.max(first, last + 1));
    }
    return shards;
  }
}
