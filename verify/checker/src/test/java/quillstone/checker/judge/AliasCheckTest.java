package quillstone.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quillstone.checker.history.AliasStep;
import quillstone.checker.history.AliasStep.Kind;
import quillstone.checker.history.Event;
import quillstone.checker.history.Promise;

class AliasCheckTest {
  private final List<AliasStep> steps = new ArrayList<>();

  @Test
  void anAcknowledgedPutIsNotLost() {
    add(Kind.GET, 0, 404);
    add(Kind.PUT, 2, 201);
    add(Kind.DELETE, 0, 503);
    breaks(Promise.SWAPS_LOSE_NOTHING, Kind.GET, 0, 404);
  }

  @Test
  void onlyAPutWithNoReplyMayFollowALaterOne() {
    add(Kind.PUT, 2, 500);
    add(Kind.SEARCH, 2, 200);
    add(Kind.PUT, 4, Event.NO_REPLY);
    add(Kind.UPSERT, 6, 200);
    add(Kind.SEARCH, 4, 200);
    breaks(Promise.SWAPS_LOSE_NOTHING, Kind.SEARCH, 2, 200);
  }

  @Test
  void anExportShowsNothingDeleted() {
    add(Kind.PUT, 2, 201);
    add(Kind.EXPORT, 2, 200);
    add(Kind.DELETE_BY_QUERY, 0, 200);
    breaks(Promise.EXPORTS, Kind.EXPORT, 2, 200);
  }

  @Test
  void aFilterHidesAnEmbargoedEdition() {
    add(Kind.PUT, 1, 201);
    add(Kind.GET, 1, 200);
    add(Kind.FILTERED_SEARCH, 0, 404);
    breaks(Promise.FILTERED_ALIASES, Kind.FILTERED_GET, 1, 200);
  }

  @Test
  void aTakedownKeepsItsReceipt() {
    add(Kind.RECEIPT, 0, 404);
    add(Kind.TAKEDOWN_BY_QUERY, 0, 200);
    add(Kind.PUT, 2, 410);
    breaks(Promise.RECEIPTS, Kind.RECEIPT, 0, 404);
  }

  @Test
  void notEvenAPutWithNoReplyUndoesATakedown() {
    add(Kind.PUT, 2, Event.NO_REPLY);
    add(Kind.TAKEDOWN, 0, 200);
    breaks(Promise.SWAPS_LOSE_NOTHING, Kind.GET, 2, 200);
  }

  private void add(Kind kind, int edition, int status) {
    long sentAt = 2L * steps.size() + 1;
    steps.add(new AliasStep(kind, 1, edition, sentAt, sentAt + 1, status, ""));
  }

  private void breaks(Promise promise, Kind kind, int edition, int status) {
    assertThat(broken()).isEmpty();
    add(kind, edition, status);
    assertThat(broken()).containsExactly(promise);
  }

  private Set<Promise> broken() {
    var violations = new Violations(_ -> {});
    new AliasCheck(violations).judge(new Event.Reindexed("family", steps));
    return violations.counts().keySet();
  }
}
