package quillstone.search.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;

class YoungTierTest {
  private static final long BUDGET_BYTES = 64 << 20;

  private final TestFeed feed = new TestFeed(Mapping.DEFAULT, BUDGET_BYTES);

  @BeforeEach
  void load() {
    putAll(0, 500);
    feed.flush(0);
  }

  @AfterEach
  void allMemoryIsGivenBack() {
    feed.close();
    assertThat(feed.pool().usedBytes()).isZero();
  }

  @Test
  void onlyAStoreThatIsSearchedHasATable() {
    pass(5, 0, 0);
    assertThat(hasTable()).isFalse();
    pass(2, 200, 0);
    assertThat(uncovered()).isEmpty();
    pass(60, 0, 1);
    assertThat(uncovered()).as("in a lull").isEmpty();
    pass(600, 0, 0);
    assertThat(hasTable()).isFalse();
  }

  @Test
  void aLoadHasNoTableUntilItEnds() {
    pass(2, 200, 0);
    pass(4, 200, 600);
    feed.flush(1);
    assertThat(hasTable()).isFalse();
    pass(2, 200, 0);
    assertThat(uncovered()).isEmpty();
  }

  @Test
  void aLargeStoreHasNoneEvenIfNothingIsWritten() {
    var payoff = new TablePayoff();
    for (int second = 0; second < 100; second++) {
      payoff.observe(second * 1_000_000_000L, second * 10_000L, 0, /* isSmall= */ false);
      assertThat(payoff.isWorthBuilding()).isFalse();
    }
    assertThat(payoff.isWorthKeeping()).isFalse();
  }

  @Test
  void itGivesWayToSegmentsThatNeedTheMemory() {
    pass(2, 200, 0);
    try (var _ = feed.pool().hold(BUDGET_BYTES)) {
      pass(20, 200, 0);
      assertThat(feed.pool().spare().lentBytes()).isZero();
    }
    pass(20, 200, 0);
    assertThat(uncovered()).isEmpty();
  }

  @Test
  void aSegmentWithAnEnormousDocumentIsLeftOut() {
    String body = "a ".repeat(TableHeap.MAX_ROW_WORDS + 1);
    feed.apply(List.of(change("long", "{\"body\":\"%s\"}".formatted(body))));
    feed.flush(1);
    putAll(500, 600);
    pass(3, 200, 0);

    assertThat(uncovered()).containsExactly(feed.segments.views().getFirst());
  }

  @Test
  void aFullTableIsReplaced() {
    pass(2, 200, 0);
    int capacity = table().capacity;
    for (int from = 500; from < 2 * capacity; from += 100) {
      putAll(from, from + 100);
      pass(1, 200, 0);
      assertThat(uncovered()).isEmpty();
    }
  }

  @Test
  void tablesOfOneSizeAreReplacedAfterDifferentNumbersOfWrites() {
    pass(2, 200, 0);
    var lives = new HashSet<Integer>();
    for (int tables = 0; tables < 8; tables++) {
      int updates = 0;
      for (YoungTable old = table(); table().equals(old); updates += 20) {
        pass(1, 200, 20);
      }
      lives.add(updates);
    }

    assertThat(lives).hasSizeGreaterThan(4).allMatch(updates -> updates > 500);
  }

  @Test
  void aMergeThatEndsDuringTheBuildAddsOnlyItsNewDocuments() {
    feed.meanwhile =
        () -> {
          putAll(490, 510);
          feed.flush(1);
        };
    pass(3, 200, 0);

    assertThat(uncovered()).isEmpty();
    assertThat(table().size()).isEqualTo(520);
  }

  @Test
  void itDoesNotAnswerForASnapshotWithDocumentsThatDiedBeforeItWasBuilt() {
    List<SegmentView> older = feed.segments.views();
    feed.apply(List.of(change("d7", "")));
    feed.tier.rebuild();

    assertThat(uncovered()).isEmpty();
    try (TableView view = requireNonNull(feed.tier.open(older))) {
      assertThat(view.narrowTo(older)).containsExactly(older.getFirst());
    }
  }

  @Test
  void anErasedWordLeavesTheTableAndNoOlderSearchBringsItBack() {
    pass(2, 200, 0);
    feed.apply(List.of(change("secret", "{\"body\":\"the zanzibar file\"}")));
    List<SegmentView> older = feed.segments.views();
    assertThat(uncovered()).isEmpty();
    assertThat(memoryAsText()).contains("zanzibar");

    feed.apply(List.of(change("secret", "")));
    feed.flush(0);
    feed.tier.forgetDead();
    assertThat(memoryAsText()).as("a plain deletion costs no rebuilding").contains("zanzibar");
    feed.removals++;
    feed.tier.forgetDead();
    requireNonNull(feed.tier.open(older)).close();

    assertThat(uncovered()).isEmpty();
    assertThat(memoryAsText()).doesNotContain("zanz");
  }

  private void pass(int seconds, int searches, int updates) {
    for (int second = 0; second < seconds; second++) {
      feed.nanos += 1_000_000_000;
      putAll(0, updates);
      for (int i = 0; i < searches; i++) {
        feed.tier.countSearch(Statistics.NONE);
      }
      feed.tier.review();
    }
  }

  private void putAll(int from, int to) {
    feed.apply(
        IntStream.range(from, to)
            .mapToObj(i -> change("d" + i, "{\"body\":\"order w%d of w%d\"}".formatted(i, i % 7)))
            .toList());
  }

  private static Change change(String id, String source) {
    return new Change(Key.of(id, 4), Version.NONE, source.getBytes(UTF_8));
  }

  private boolean hasTable() {
    try (TableView view = feed.tier.open(List.of())) {
      return view != null;
    }
  }

  private List<SegmentView> uncovered() {
    List<SegmentView> views = feed.segments.views();
    try (TableView view = requireNonNull(feed.tier.open(views))) {
      return view.narrowTo(views);
    }
  }

  private YoungTable table() {
    try (TableView view = requireNonNull(feed.tier.open(List.of()))) {
      return view.table;
    }
  }

  private String memoryAsText() {
    return new String(table().memory.segment().toArray(JAVA_BYTE), ISO_8859_1).replace("\0", "");
  }
}
