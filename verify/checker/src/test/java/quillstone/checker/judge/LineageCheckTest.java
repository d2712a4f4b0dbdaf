package quillstone.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.checker.history.LineageStep.Name.FIRST;
import static quillstone.checker.history.LineageStep.Name.MOVING;
import static quillstone.checker.history.LineageStep.Name.SECOND;
import static quillstone.checker.history.LineageStep.Name.SPANNING;
import static quillstone.checker.history.LineageStep.Name.STRANGER;
import static quillstone.checker.history.Promise.TAKEDOWNS_HOLD_IN_THEIR_LINEAGE;
import static quillstone.checker.history.Promise.TAKEDOWNS_STAY_IN_THEIR_LINEAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.checker.history.Event;
import quillstone.checker.history.LineageStep;
import quillstone.checker.history.LineageStep.Kind;
import quillstone.checker.history.LineageStep.Name;
import quillstone.checker.history.Promise;

class LineageCheckTest {
  private final List<LineageStep> steps = new ArrayList<>();

  @Test
  void aTakedownOutlivesItsIndex() {
    add(Kind.TAKEDOWN, FIRST, 1, 200);
    add(Kind.DELETE_INDEX, FIRST, 0, 200);
    add(Kind.CREATE_INDEX, FIRST, 0, 200);
    add(Kind.PUT, FIRST, 1, 410);
    breaks(TAKEDOWNS_HOLD_IN_THEIR_LINEAGE, Kind.PUT, FIRST, 201);
  }

  @Test
  void itHoldsInBothDirectionsOnceAMoveIsAcknowledged() {
    add(Kind.TAKEDOWN, SECOND, 1, 200);
    add(Kind.PUT, MOVING, 1, 201);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 500);
    add(Kind.SEARCH, FIRST, 1, 200);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 200);
    add(Kind.GET, FIRST, 1, 404);
    breaks(TAKEDOWNS_HOLD_IN_THEIR_LINEAGE, Kind.SEARCH, FIRST, 200);
  }

  @Test
  void orOnceAJoinIs() {
    add(Kind.PUT, FIRST, 1, 201);
    add(Kind.TAKEDOWN, SECOND, 1, 200);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 400);
    add(Kind.JOIN, MOVING, 0, 200);
    breaks(TAKEDOWNS_HOLD_IN_THEIR_LINEAGE, Kind.SEARCH, FIRST, 200);
  }

  @ParameterizedTest
  @CsvSource({
    "FIRST, 201, SECOND, 1, 200, true",
    "SECOND, 500, MOVING, 1, 500, true",
    "FIRST, 201, SECOND, 2, 200, false",
    "FIRST, 201, MOVING, 1, 200, false",
    "FIRST, 503, SECOND, 1, 200, false",
    "FIRST, 201, SECOND, 1, 503, false",
    "STRANGER, 201, SECOND, 1, 200, false",
    "SECOND, 201, STRANGER, 1, 200, false"
  })
  void aJoinIsRefusedOnlyIfOneSideMayHaveTakenDownWhatTheOtherMayHold(
      Name holder, int putStatus, Name remover, int removed, int removalStatus, boolean explained) {
    add(Kind.PUT, holder, 1, putStatus);
    add(Kind.TAKEDOWN, remover, removed, removalStatus);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 400);
    add(Kind.JOIN, MOVING, 0, 200);

    assertThat(broken()).isEqualTo(explained ? Set.of() : Set.of(TAKEDOWNS_STAY_IN_THEIR_LINEAGE));
  }

  @Test
  void aTakedownExplainsARefusalOnlyIfItWasSentBeforeThatWasAnswered() {
    add(Kind.PUT, FIRST, 1, 201);
    steps.add(new LineageStep(Kind.CHANGE_ALIAS, MOVING, 0, 10, 20, 400));
    steps.add(new LineageStep(Kind.TAKEDOWN, SECOND, 1, 21, 22, 200));
    steps.add(new LineageStep(Kind.JOIN, MOVING, 0, 30, 31, 200));
    assertThat(broken()).containsExactly(TAKEDOWNS_STAY_IN_THEIR_LINEAGE);

    steps.add(new LineageStep(Kind.TAKEDOWN, SECOND, 1, 19, 40, 200));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aMoveThatWasRefusedJoinsNothing() {
    add(Kind.TAKEDOWN, MOVING, 1, 200);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 503);
    breaks(TAKEDOWNS_STAY_IN_THEIR_LINEAGE, Kind.PUT, SECOND, 410);
  }

  @Test
  void norDoesAnAliasThatSpansTwoLineages() {
    add(Kind.PUT, STRANGER, 1, 201);
    add(Kind.CHANGE_ALIAS, MOVING, 0, 200);
    add(Kind.CHANGE_ALIAS, SPANNING, 0, 200);
    add(Kind.TAKEDOWN, SECOND, 1, 200);
    breaks(TAKEDOWNS_STAY_IN_THEIR_LINEAGE, Kind.GET, STRANGER, 404);
  }

  private void add(Kind kind, Name name, int document, int status) {
    steps.add(
        new LineageStep(kind, name, document, 2L * steps.size(), 2L * steps.size() + 1, status));
  }

  private void breaks(Promise promise, Kind kind, Name name, int status) {
    assertThat(broken()).isEmpty();
    add(kind, name, 1, status);
    assertThat(broken()).containsExactly(promise);
  }

  private Set<Promise> broken() {
    var violations = new Violations(_ -> {});
    new LineageCheck(violations).judge(new Event.IndicesChanged("family", steps));
    return violations.counts().keySet();
  }
}
