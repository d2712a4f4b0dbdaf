package quillstone.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.store.state.MaskedSource;

/** The merges that searches earn, among segments too unlike to be merged for their sizes. */
class MergePolicyTest {
  private static final MergeRoom ROOMY = new MergeRoom(1L << 40, 1L << 40);
  private static final MergeLimit ANY = MergeLimit.large(1L << 40);

  @TempDir Path folder;
  private ManualIndex index;
  private Predicate<MaskedSource> crowdedOut = _ -> false;

  @BeforeEach
  void flushThreeSegments() throws IOException, InterruptedException {
    index = new ManualIndex(folder);
    for (int[] range : new int[][] {{0, 20_000}, {20_000, 21_000}, {21_000, 21_010}}) {
      index.put(range[0], range[1], 0);
      index.flush();
    }
  }

  @AfterEach
  void close() {
    index.close();
  }

  @Test
  void moreSearchesEarnALargerMerge() {
    assertThat(chosenAfter(1_000, ANY, ROOMY)).isEmpty();
    assertThat(chosenAfter(50_000, ANY, ROOMY)).containsExactly(10, 1_000);
    assertThat(chosenAfter(300_000, ANY, ROOMY)).containsExactly(10, 1_000, 20_000);
  }

  @Test
  void noSearchesEarnAMergeThatTheHeapOrTheDiskCannotTake() {
    assertThat(chosenAfter(1L << 40, new MergeLimit(1L << 40, 1L << 40, 5_000, 0, 1L << 40), ROOMY))
        .containsExactly(10, 1_000);
    assertThat(chosenAfter(1L << 40, ANY, new MergeRoom(0, 1L << 40))).isEmpty();
  }

  @Test
  void noSearchesEarnTheRewritingOfASegmentThatDoesNotFitInMemory() {
    crowdedOut = segment -> segment.keptVersions() > 10_000;

    assertThat(chosenAfter(1L << 40, ANY, ROOMY)).containsExactly(10, 1_000);
  }

  @Test
  void aSegmentIsRewrittenAloneOnlyForItsDeadDocuments() throws IOException, InterruptedException {
    index.mergeAll();
    assertThat(chosenAfter(1L << 40, ANY, ROOMY)).isEmpty();

    index.put(0, 4_000, 0);

    assertThat(chosenAfter(100_000, ANY, ROOMY)).isEmpty();
    assertThat(chosenAfter(3_000_000, ANY, ROOMY)).containsExactly(17_010);
  }

  @Test
  void searchesThatAFollowerAnswersEarnItsSegmentsNothing() {
    var searches = new SegmentSearches();
    searches.update(index.segments(), new SegmentSearches.Totals(500, 0, 0));
    searches.update(index.segments(), new SegmentSearches.Totals(1_500, 900, 2_000));

    assertThat(index.segments().stream().map(searches::of)).containsExactly(1_000L, 100L, 100L);
  }

  private List<Integer> chosenAfter(long searches, MergeLimit limit, MergeRoom room) {
    var payoff = new MergePayoff(_ -> searches, crowdedOut);
    return new MergePolicy(MergePolicy.SEARCHED_FAN_IN, limit, payoff, 0, Long.MAX_VALUE)
        .choose(index.segments(), room).stream().map(MaskedSource::keptVersions).toList();
  }
}
