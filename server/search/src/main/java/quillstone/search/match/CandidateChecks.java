package quillstone.search.match;

import java.util.Arrays;

/**
 * The clauses whose scores add to that of a pass's driver, or that can rule its candidates out. A
 * clause that the driver competes with for the best score is not among them: a document that it
 * wins is found by its own passes.
 */
final class CandidateChecks {
  /** What a candidate has to do about a clause. */
  enum Role {
    MUST,
    SHOULD,
    MUST_NOT
  }

  private static final class Check {
    final Matcher clause;
    Role role;

    /** The most that it adds in the current segment, or no match. */
    float bound;

    Check(Matcher clause, Role role) {
      this.clause = clause;
      this.role = role;
    }

    long order() {
      return role == Role.MUST
          ? clause.checkOrder()
          : role == Role.SHOULD ? 4 * clause.checkOrder() + RARE_MATCHES : 1L << 40;
    }
  }

  /**
   * A required clause with fewer matches drops most candidates, and an optional one may drop none.
   */
  private static final int RARE_MATCHES = 20_000;

  private Check[] checks = new Check[4];
  private int size;
  private double sumOfBounds;

  /** Gathers the checks of a pass that looks for documents with this need. */
  void prepare(Matcher driver, double need) {
    size = 0;
    sumOfBounds = 0;
    for (Matcher child = driver; child.parent != null; child = child.parent) {
      child.parent.addSiblings(child, this);
    }
    for (int c = 0; c < size; c++) {
      Check check = checks[c];
      if (check.role == Role.SHOULD && driver.bound + sumOfBounds - check.clause.bound < need) {
        check.role = Role.MUST;
      }
    }
    var _ = FewItems.sort(checks, size, Check::order);
  }

  void add(Matcher clause, Role role) {
    if (role != Role.SHOULD || clause.bound > 0) {
      checks = size == checks.length ? Arrays.copyOf(checks, 4 * size) : checks;
      checks[size++] = new Check(clause, role);
      sumOfBounds += role == Role.MUST_NOT ? 0 : clause.bound;
    }
  }

  int size() {
    return size;
  }

  /** The most that they add to a score. */
  double sumOfBounds() {
    return sumOfBounds;
  }

  /** Turns to the group's current segment, and returns the most that they add there. */
  double enterSegment() {
    double sumHere = 0;
    for (int c = 0; c < size; c++) {
      Check check = checks[c];
      check.bound = check.clause.findBound(true);
      if (check.role == Role.MUST || (check.role == Role.SHOULD && check.bound > 0)) {
        sumHere += check.bound;
      }
    }
    return sumHere;
  }

  /** Adds their bounds to the candidates', and drops each once the rest cannot save it. */
  void apply(DocBatch batch, double need) {
    double rest = enterSegment();
    for (int c = 0; c < size && batch.size > 0; c++) {
      Check check = checks[c];
      if (check.bound == Matcher.NO_MATCH) {
        continue;
      }
      if (check.role == Role.MUST_NOT) {
        DocBatch unwanted = batch.spare();
        check.clause.score(unwanted, Precision.MATCHES);
        batch.ruleOut(unwanted);
        batch.retainFrom(need);
      } else {
        rest -= check.bound;
        check.clause.check(batch, need - Math.max(0, rest), check.role == Role.MUST);
      }
    }
  }
}
