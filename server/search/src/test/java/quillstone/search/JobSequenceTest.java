package quillstone.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.search.ScheduledWork.Progress;

class JobSequenceTest {
  private final List<String> events = new ArrayList<>();

  @Test
  void aPieceStartsOnlyOnceThoseBeforeItAreOver() {
    var sequence =
        new JobSequence(
            List.of(
                piece("a", Progress.UNFINISHED, Progress.DROPPED),
                piece("b", Progress.ANSWERED),
                piece("c", Progress.ANSWERED)));

    assertThat(sequence.runFor(1)).isEqualTo(Progress.UNFINISHED);
    assertThat(events).containsExactly("a");
    assertThat(sequence.runFor(1)).isEqualTo(Progress.ANSWERED);
    assertThat(events).containsExactly("a", "a", "b", "c");
  }

  @Test
  void onlyThePiecesThatAreLeftAreGivenUp() {
    var sequence =
        new JobSequence(
            List.of(piece("a", Progress.ANSWERED), piece("b", Progress.UNFINISHED), piece("c")));

    var _ = sequence.runFor(1);
    sequence.giveUp();

    assertThat(events).containsExactly("a", "b", "b given up", "c given up");
  }

  @Test
  void aSplitLosesNoPiece() {
    FakeWork part = piece("part");
    FakeWork last = piece("b");

    assertThat(new JobSequence(List.of(piece("a").splittingInto(part), last)).split(2))
        .containsExactly(part, part, last);
  }

  private FakeWork piece(String name, Progress... turns) {
    var left = new ArrayDeque<>(List.of(turns));
    return new FakeWork(
        new SearchKind(0, 1, 1, 0),
        () -> Long.MAX_VALUE,
        () -> {
          events.add(name);
          return left.remove();
        },
        () -> events.add(name + " given up"));
  }
}
