package quillstone.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.checker.history.RaceStep;
import quillstone.checker.history.RaceStep.Fields;
import quillstone.checker.history.RaceStep.Kind;

class RaceCheckTest {
  private final List<RaceStep> steps = new ArrayList<>();

  @Test
  void onlyOneOfTwoOverlappingWritersMayWin() {
    for (Kind kind : List.of(Kind.CREATE, Kind.PUT_EXTERNAL)) {
      steps.clear();
      add(kind, 7, 0, 201, null);
      add(kind, 7, 0, 409, null);
      breaks(kind, 7, 0, 201, null);
    }
  }

  @Test
  void anUpdateMayNotUndoAPutThatItOverlaps() {
    add(Kind.PUT, 0, 0, 201, null);
    add(Kind.PUT, 0, 1, 200, null);
    add(Kind.UPDATE_LEFT, 0, 1, 200, new Fields(3, 3, 1));
    breaks(Kind.GET, 0, 2, 200, new Fields(3, 3, 1));
  }

  @Test
  void ofTwoUnknownRivalsEitherMayTakeEffectButNotBoth() {
    add(Kind.PUT, 0, 0, 201, null);
    add(Kind.PUT_IF_UNCHANGED, 1, 1, 500, null);
    add(Kind.PUT_IF_UNCHANGED, 1, 2, 500, null);
    add(Kind.GET, 0, 3, 200, new Fields(1, 1, 1));
    add(Kind.GET, 0, 4, 200, new Fields(2, 2, 2));
    breaks(Kind.GET, 0, 5, 200, new Fields(3, 3, 3));
  }

  @Test
  void aPutThatGot500MayNotReplaceALaterUpdate() {
    add(Kind.PUT, 0, 0, 201, null);
    add(Kind.PUT, 0, 1, 500, null);
    add(Kind.UPDATE_LEFT, 0, 2, 200, new Fields(3, 3, 1));
    breaks(Kind.GET, 0, 3, 200, new Fields(2, 2, 2));
  }

  @Test
  void norMayItReplaceOneThatChangedNothing() {
    add(Kind.PUT, 0, 0, 201, null);
    add(Kind.PUT, 0, 1, 500, null);
    add(Kind.NOOP, 0, 2, 200, new Fields(1, 1, 1));
    breaks(Kind.GET, 0, 3, 200, new Fields(2, 2, 2));
  }

  @Test
  void aConflictNeedsACauseThatWasNotRefused() {
    add(Kind.PUT, 0, 0, 201, null);
    add(Kind.DELETE, 0, 1, 429, null);
    breaks(Kind.PUT_IF_UNCHANGED, 1, 2, 409, null);
  }

  /** Steps of one period overlap. */
  private void add(Kind kind, long argument, long period, int status, Fields shown) {
    steps.add(
        new RaceStep(steps.size() + 1, kind, argument, 2 * period, 2 * period + 1, status, shown));
  }

  private void breaks(Kind kind, long argument, long period, int status, Fields shown) {
    assertThat(RaceCheck.isLinearizable(steps)).isTrue();
    add(kind, argument, period, status, shown);
    assertThat(RaceCheck.isLinearizable(steps)).isFalse();
  }
}
