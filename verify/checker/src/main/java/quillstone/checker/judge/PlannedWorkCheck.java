package quillstone.checker.judge;

import quillstone.checker.history.Promise;
import quillstone.checker.history.Result;
import quillstone.checker.history.Search;

/** Judges the requests that nodes which are not struck get during an operator's planned work. */
record PlannedWorkCheck(Violations violations) {
  /**
   * Busy cores alone make a search miss the usual deadline, with no fault at all. The simulation
   * holds planned work to that one.
   */
  private static final int PATIENT_MILLIS = 1000;

  void searched(Search search, Result result) {
    if (search.timeoutMillis() >= PATIENT_MILLIS
        && (result.page() == null || result.page().coverage().partial())) {
      violations.add(Promise.PLANNED_WORK, () -> "a search was not answered in full: " + result);
    }
  }

  void written(Attempt attempt) {
    if (Service.hasFailed(attempt)) {
      violations.add(Promise.PLANNED_WORK, () -> attempt.write + " got " + attempt.status);
    }
  }
}
