package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.model.schema.Alias;
import quillstone.records.reindex.ReindexRule.Mode;

/** Copies into an index that has known an id: no number is forgotten, or lent to another text. */
class ExternalVersionsTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void anEmptiedIndexGetsTheNumberOfADelete(long tried) {
    cluster.feed(b, "x", "trial", tried);
    cluster.write(b, "x", null);
    cluster.feed(a, "x", null, 5);
    cluster.reindex(a, b);
    assertThat(cluster.read(b, "x").version().external()).isEqualTo(5);
  }

  @Test
  void soDoesOneThatIsEmptiedOnlyAfterTheReindex() {
    cluster.feed(b, "x", "trial", 3);
    cluster.feed(a, "x", null, 5);
    cluster.reindex(a, b);
    cluster.write(b, "x", null);
    swap(a, b);
    assertThat(cluster.read(b, "x").version().external()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void aReindexBackLendsNoFailedWritesNumber(long first) {
    failAroundASwap(first);
    assertThatThrownBy(() -> cluster.reindex(b, a)).hasMessageContaining("may be newer");
    assertThat(cluster.texts(a)).containsEntry("x", "redacted");

    cluster.feed(b, "x", "redacted again", 10);
    cluster.reindex(b, a);
    swap(b, a);
    assertThat(cluster.texts(a)).containsEntry("x", "redacted again");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void norDoesASwapBack(long first) {
    failAroundASwap(first);
    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(b, a), Step.FOLLOW))
        .hasMessageContaining("a lower external version");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAFirstReindexLendATrials(boolean emptied) {
    cluster.feed(a, "x", "old", 7);
    cluster.feed(b, "x", "redacted", 10);
    if (emptied) {
      cluster.write(b, "x", null);
    }
    assertThatThrownBy(() -> cluster.reindex(a, b)).hasMessageContaining("may be newer");
  }

  @Test
  void aReindexThatGivesAHigherNumberLendsNone() {
    failAroundASwap(0);
    cluster.spread(a, "x", "low", 1, 1);
    cluster.storeAgain(b, "x");
    cluster.finish(cluster.begin(List.of(b), a, 0), Mode.EXTERNAL, false);
    assertThat(cluster.texts(a)).containsEntry("x", "old");
  }

  @Test
  void anExternalReindexThatAnEmptiedCopyTurnsAwayHasNotEndedWell() {
    cluster.write(a, "x", "text");
    reindexPastConflicts();
    reindexPastConflicts();
    assertThat(cluster.edge(a, b).unfinished()).as("after conflicts with its own work").isEmpty();

    cluster.write(b, "x", null);
    reindexPastConflicts();
    assertThatThrownBy(() -> swap(a, b)).hasMessageContaining("has not ended well");

    cluster.reindex(a, b);
    swap(a, b);
    assertThat(cluster.texts(b)).containsEntry("x", "text");
  }

  @Test
  void oneThatOnlyMeetsADeleteFromBeforeTheSwapHas() {
    cluster.feed(a, "x", "first", 5);
    cluster.feed(a, "x", null, 6);
    reindexPastConflicts();
    swap(a, b);
    cluster.write(b, "x", "second");
    cluster.finish(cluster.begin(List.of(b), a, 0), Mode.EXTERNAL, true);

    assertThatCode(() -> swap(b, a)).doesNotThrowAnyException();
    assertThat(cluster.texts(a)).containsEntry("x", "second");
  }

  private void reindexPastConflicts() {
    cluster.plain = false;
    cluster.finish(cluster.begin(List.of(a), b, 0), Mode.EXTERNAL, true);
  }

  private void failAroundASwap(long first) {
    long before = cluster.viewOf(a);
    cluster.feed(a, "x", "old", first);
    cluster.reindex(a, b);
    swap(a, b);
    cluster.spread(a, "x", "redacted", 10, before);
  }

  private void swap(int from, int to) {
    cluster.change(new Alias.Remove(from, "live"), new Alias.Add(to, "live", "", null));
  }
}
