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
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Disk.Space;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.Rewrite;

/** The merges that searches earn, among segments too unlike to be merged for their sizes. */
class MergePolicyTest {
  private static final MergeRoom ROOMY = new MergeRoom(1L << 40, 1L << 40);
  private static final MergeLimit ANY = MergeLimit.large(1L << 40);

  @TempDir Path folder;
  private ManualIndex index;
  private Predicate<MaskedSource> crowdedOut = _ -> false;
  private Copysets copysets = Copysets.UNDIVIDED;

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
    assertThat(chosenAfter(20_000, ANY, ROOMY)).containsExactly(10, 1_000);
    assertThat(chosenAfter(300_000, ANY, ROOMY)).containsExactly(10, 1_000, 20_000);
  }

  @Test
  void noSearchesEarnAMergeThatTheHeapOrTheDiskCannotTake() {
    assertThat(
            chosenAfter(
                1L << 40, new MergeLimit(1L << 40, 1L << 40, 5_000, 0, 1L << 40, 1L << 40), ROOMY))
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

  @Test
  void aRoomyDiskHasLargeSegmentsAndSplitsThemBeforeTheyStopPuts() {
    long total = 30L << 30;
    long reserve = new Space(0, total).reserveBytes();
    assertThat(ANY.on(new Space(total / 2, total)).documentBytes()).isBetween(total / 7, total / 6);
    for (long free = total; free > 0; free -= total / 100) {
      MergeLimit limit = ANY.on(new Space(free, total));
      assertThat(limit.documentBytes())
          .as("what a merge makes is not split")
          .isLessThan(limit.splitBytes() / 6 * 5);
      if (free > 2 * reserve) {
        assertThat(free - MergeRoom.erasureBytes(limit.splitBytes()))
            .as("what puts may take during a split, beside the room that it borrows")
            .isGreaterThanOrEqualTo(limit.splitBytes() / 2);
      }
    }
  }

  @Test
  void aSplitKeepsEachDocumentOnceAndMasksThoseThatDieMeanwhile()
      throws IOException, InterruptedException {
    MaskedSource largest = index.segments().getFirst();
    var tight = new MergeLimit(1L << 40, 0, 1 << 20, 0, 1L << 40, largest.file().bytes() / 4 * 3);
    assertThat(chosenAfter(0, tight, ROOMY)).containsExactly(20_000);

    Rewrite split = index.writeHalves(largest);
    index.put(0, 4_000, 0);
    index.state.install(split);

    assertThat(index.segments())
        .map(each -> each.file().size())
        .containsExactly(10_000, 10_000, 1_000, 10);
    assertThat(chosenAfter(0, tight, ROOMY)).isEmpty();
    for (int id = 0; id < 20_000; id++) {
      VersionKey key = VersionKey.of(new Key(0, "d" + id));
      assertThat(index.state.peek().locate(key).source() instanceof SegmentFile)
          .isEqualTo(id >= 4_000);
    }
  }

  @Test
  void anErasureTakesTheSmallerSegmentsAlongIfItHasTheRoom() {
    MaskedSource largest = index.segments().getFirst();
    MaskedSource middle = index.segments().get(1);
    MergePolicy policy = policyAfter(0, ANY);

    assertThat(sizesOf(policy.chooseAround(middle, _ -> true, index.segments(), ROOMY)))
        .containsExactly(10, 1_000, 20_000);
    assertThat(sizesOf(policy.chooseAround(middle, middle::equals, index.segments(), ROOMY)))
        .containsExactly(10, 1_000);
    assertThat(
            policy.chooseAround(largest, _ -> true, index.segments(), new MergeRoom(0, 1L << 40)))
        .isEmpty();
  }

  @Test
  void eachCopysetComesToHaveOneSegmentOfItsOwn() throws IOException, InterruptedException {
    copysets = new Copysets(List.of(ShardSet.of(0), ShardSet.of(1)), 30_000);
    index.put(1, 30_000, 38_000, 0);
    index.flush();
    index.mergeAll();
    index.put(0, 40_000, 40_500, 0);
    index.put(1, 41_000, 41_500, 0);
    index.flush();
    assertThat(chosenAfter(0, ANY, ROOMY)).isEmpty();

    MergePolicy policy = policyAfter(1L << 40, ANY);
    List<MaskedSource> shared = index.segments().subList(0, 1);
    assertThat(policy.partsOf(shared, new MergeRoom(0, 1L << 40))).as("on a full disk").hasSize(1);
    index.state.install(index.write(shared, policy.partsOf(shared, ROOMY)));
    assertThat(sizesOf(index.segments())).containsExactly(21_010, 8_000, 1_000);
    assertThat(chosenAfter(20_000, ANY, ROOMY)).as("before its pieces can be taken in").isEmpty();
    for (int step = 0; step < 3; step++) {
      List<MaskedSource> next = policy.choose(index.segments(), ROOMY);
      index.state.install(index.write(next, policy.partsOf(next, ROOMY)));
    }

    assertThat(sizesOf(index.segments())).containsExactly(21_510, 8_500);
    assertThat(index.segments()).map(MaskedSource::shards).isEqualTo(copysets.sets());
  }

  @Test
  void aStoreThatHasNotHeardOfItsCopysetsYetJoinsNone() throws IOException, InterruptedException {
    index.put(0, 21_010, 70_000, 0);
    index.flush();
    index.mergeAll();
    index.put(1, 70_000, 140_000, 0);
    index.flush();

    copysets = Copysets.of(List.of(), index.segments(), ANY);
    assertThat(chosenAfter(1L << 40, ANY, ROOMY)).isEmpty();
    copysets = Copysets.of(List.of(ShardSet.of(0, 1)), index.segments(), ANY);
    assertThat(chosenAfter(1L << 40, ANY, ROOMY)).containsExactly(70_000, 70_000);
  }

  @Test
  void aLoadIsMergedInLongStepsUnlessTheyDivideIt() throws IOException, InterruptedException {
    for (int flush = 1; flush <= 32; flush++) {
      index.put(0, 30_000 + flush, 30_001 + flush, 0);
      index.put(1, 40_000 + flush, 40_001 + flush, 0);
      index.flush();
      List<MaskedSource> flushes =
          index.segments().stream().filter(each -> each.keptVersions() == 2).toList();

      copysets = Copysets.UNDIVIDED;
      assertThat(loading().choose(flushes, ROOMY)).hasSize(flush < 30 ? 0 : flush);
      copysets = new Copysets(List.of(ShardSet.of(0), ShardSet.of(1)), 30_000);
      assertThat(loading().choosePeers(flushes, ROOMY)).hasSize(flush < 12 ? 0 : 12);
    }
  }

  private MergePolicy loading() {
    var payoff = new MergePayoff(_ -> 0, crowdedOut, MergePayoff.USUAL_MARGIN);
    return new MergePolicy(MergePolicy.LOADING_FAN_IN, ANY, payoff, copysets, 0, Long.MAX_VALUE);
  }

  private List<Integer> chosenAfter(long searches, MergeLimit limit, MergeRoom room) {
    return sizesOf(policyAfter(searches, limit).choose(index.segments(), room));
  }

  private MergePolicy policyAfter(long searches, MergeLimit limit) {
    var payoff = new MergePayoff(_ -> searches, crowdedOut, MergePayoff.USUAL_MARGIN);
    return new MergePolicy(MergePolicy.SEARCHED_FAN_IN, limit, payoff, copysets, 0, Long.MAX_VALUE);
  }

  private static List<Integer> sizesOf(List<MaskedSource> segments) {
    return segments.stream().map(MaskedSource::keptVersions).toList();
  }
}
