package quillstone.store.upkeep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AfterALoadTest {
  private final WriteActivity writes = new WriteActivity(0);

  @Test
  void itsEndIsNoticedWithinASecond() {
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(2_000), 50_000, false)).isFalse();
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(2_250), 50_000, false)).isFalse();
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(2_750), 50_000, false)).isTrue();
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(3_000), 52_000, false)).isFalse();
  }

  @Test
  void putsThatWaitForAFlushAreNotItsEnd() {
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(2_000), 50_000, true)).isFalse();
    assertThat(writes.isQuiet(MILLISECONDS.toNanos(9_000), 50_000, true)).isFalse();
  }

  @Test
  void itsMergesStopYieldingToSearchesOnlyOnceItHasEnded() {
    var glut = new SegmentGlut(0);
    glut.observe(MILLISECONDS.toNanos(1_000), 5_000, 20_000);
    assertThat(glut.haste(50)).isZero();

    glut.observe(MILLISECONDS.toNanos(2_000), 10_000, 20_600);

    assertThat(glut.haste(50)).isEqualTo(SegmentGlut.MOST_HASTE);
    assertThat(glut.haste(4)).as("once they have caught up").isZero();
  }

  @Test
  void itsSegmentsAreSharedEvenlyAmongThreads() {
    List<Integer> sizes = IntStream.rangeClosed(20, 39).mapToObj(i -> 1000 * i).toList();

    List<List<Integer>> parts = MergeParts.of(sizes, size -> size, 4);

    assertThat(parts.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(sizes);
    assertThat(parts.stream().mapToInt(part -> part.stream().mapToInt(size -> size).sum()))
        .hasSize(4)
        .allSatisfy(documents -> assertThat(documents).isBetween(140_000, 155_000));
  }

  @Test
  void anEarlierLargeSegmentDoesNotHoldThemUp() {
    List<Integer> sizes =
        IntStream.range(0, 17).mapToObj(i -> i == 0 ? 1_000_000 : 35_000).toList();

    assertThat(MergeParts.of(sizes, size -> size, 4))
        .isEqualTo(Collections.nCopies(4, Collections.nCopies(4, 35_000)));
  }

  @Test
  void theirResultsAreThenMergedIntoOne() {
    assertThat(MergeParts.of(Collections.nCopies(5, 400_000), size -> size, 4)).hasSize(1);
  }
}
