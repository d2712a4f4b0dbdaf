package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.model.schema.Alias;
import quillstone.records.reindex.ReindexRule.Mode;

/** Swaps over versions whose stamp or number misleads: a noop's, and that of a lost write. */
class StoredAgainTest {
  private static final String WHOLE = "{\"kept\":1,\"left out\":2}";

  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");

  @BeforeEach
  void fill() {
    cluster.write(a, "x", "sealed");
  }

  @Test
  void aNoopInAPartialCopyHidesNoLaterWrite() {
    cluster.finish(cluster.begin(List.of(a), b, 1), Mode.INTERNAL, false);
    cluster.write(a, "x", null);
    cluster.finish(cluster.begin(List.of(a), b, 2), Mode.INTERNAL, false);
    cluster.storeAgain(b, "x");
    assertRefused(a, b, Step.CHECK);
  }

  @Test
  void aTrimmedCopyIsSwappedInOnceItIsReindexedAgain() {
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    cluster.write(a, "x", "kept and left out");
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    cluster.plant(b, "x", "kept", cluster.read(b, "x").version());
    assertThatCode(() -> cluster.catchUp(cluster.edge(a, b), Step.CHECK))
        .doesNotThrowAnyException();
  }

  @Test
  void butNotIfAnEarlierReindexMayHaveStoredItsCopyLate() {
    var _ = cluster.begin(List.of(a), b, ModelCluster.TRIMMING);
    cluster.write(a, "x", "redacted");
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    cluster.plant(b, "x", "sealed", cluster.read(b, "x").version());
    assertRefused(a, b, Step.CHECK);
  }

  @Test
  void orIfOnlyAReadHasStoredTheFirstCopyAgain() {
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    var first = cluster.read(b, "x");
    cluster.write(a, "x", "redacted");
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    cluster.revert(b, first);
    cluster.rewrite(b, "x");
    assertRefused(a, b, Step.CHECK);
  }

  @Test
  void aRollForwardUndoesNoNoop() {
    swapIn();
    cluster.write(b, "x", "public");
    cluster.force(move(b, a));
    cluster.storeAgain(a, "x");
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void norOneOfADocumentThatCameBackFromTheCopy() {
    swapIn();
    cluster.write(b, "x", "sealed again");
    cluster.change(move(b, a));
    cluster.write(b, "x", "public");
    cluster.storeAgain(a, "x");
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void aSecondAliasUndoesNoNoopThroughTheFirst() {
    swapIn();
    cluster.write(a, "x", "public");
    cluster.storeAgain(b, "x");
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void norOneThatTheCatchUpsOwnReadStoresAgain() {
    swapIn();
    cluster.write(a, "x", "public");
    cluster.storeAgain(b, "x");
    cluster.give(AdvanceCopy.of(cluster.edge(a, b), Step.FOLLOW));
    cluster.rewrite(b, "x");
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void aSecondAliasFollowsThoughAWriteWasCarriedAsTheFirstMoved() {
    cluster.change(new Alias.Add(a, "write", "", null));
    cluster.reindex(a, b);
    var caughtUp = cluster.prepare(List.of(move(a, b)), true);
    cluster.write(a, "x", "under way");
    cluster.rename(List.of(move(a, b)), false, caughtUp);
    cluster.vouch(caughtUp.getFirst(), "x");
    cluster.rewrite(b, "x");
    cluster.write(a, "x", "last");

    assertThatCode(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .doesNotThrowAnyException();
    assertThat(cluster.texts(b)).containsEntry("x", "last");
  }

  @Test
  void aSwapBackStoresANoopAboveAFailedWriteThatItCannotSee() {
    swapIn();
    long swapped = cluster.viewOf(a);
    cluster.storeAgain(b, "x");
    cluster.change(move(b, a));
    assertThat(Comparison.viewOf(cluster.read(a, "x"))).isGreaterThan(swapped);
  }

  @Test
  void anOldTextDoesNotGetTheNumberOfAVersionThatTheSourceHasLost() {
    loseSecondVersion(1);
    assertRefused(a, b, Step.FOLLOW);
    assertThatThrownBy(() -> cluster.reindex(a, b)).hasMessageContaining("may be newer");
  }

  @Test
  void norDoesOneThatHadNoNumber() {
    loseSecondVersion(0);
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void aDeleteBetweenTwoReindexesThatMakeUpNumbersIsCarried() {
    reindexWithNumbers();
    cluster.write(a, "x", null);
    reindexWithNumbers();
    assertThatCode(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .doesNotThrowAnyException();
    assertThat(cluster.texts(b)).isEmpty();
  }

  @Test
  void aDeleteDoesNotGetALostNumberThatALaterReindexCopied() {
    cluster.reindex(a, b);
    loseVersionAfterDelete(() -> cluster.reindex(a, b));
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void norOneThatLooksMadeUp() {
    var running = cluster.begin(List.of(a), b, 0);
    loseVersionAfterDelete(() -> cluster.finish(running, Mode.INTERNAL, false));
    assertRefused(a, b, Step.FOLLOW);
  }

  @Test
  void aReindexDoesNotTakeItsOwnReadForAClientsDelete() {
    cluster.reindex(a, b);
    cluster.write(b, "x", null);
    var again = cluster.begin(List.of(a), b, 0);
    cluster.storeAgain(b, "x");
    cluster.finish(again, Mode.INTERNAL, false);
    assertThat(cluster.texts(b)).containsEntry("x", "sealed");
  }

  @Test
  void norWhenTheRevisionInTheWriteIdHasComeRoundAgain() {
    int other = cluster.create("other");
    cluster.reindex(a, b);
    long deleted = cluster.viewOf(b);
    cluster.write(b, "x", null);
    while (cluster.viewOf(b) < deleted + 1023) {
      cluster.give(new CollectionCommand.Shut(List.of(other), cluster.viewOf(b) % 2 == 0));
    }
    var again = cluster.begin(List.of(a), b, 0);
    assertThat(cluster.viewOf(b)).isEqualTo(deleted + 1024);
    cluster.rewrite(b, "x");
    cluster.rewrite(b, "x");
    cluster.finish(again, Mode.INTERNAL, false);
    assertThat(cluster.texts(b)).containsEntry("x", "sealed");
  }

  @Test
  void norForTheWorkOfAnotherOfItsSources() {
    int c = cluster.create("c");
    cluster.change(new Alias.Add(b, "live", "", true));
    cluster.write(b, "x", "redacted");
    cluster.reindex(b, c);
    cluster.change(new Alias.Remove(b, "live"), new Alias.Add(c, "live", "", true));
    cluster.give(new CollectionCommand.Join(List.of(a, c)));
    var backfill = cluster.begin(List.of(a), c, 0);
    cluster.storeAgain(c, "x");
    cluster.finish(backfill, Mode.INTERNAL, true);
    assertThat(cluster.texts(c)).containsEntry("x", "redacted");
  }

  @Test
  void aSwapBackReturnsWhatTheOldIndexSuppliedAndHasLost() {
    long before = cluster.viewOf(a);
    swapIn();
    cluster.spread(a, "x", "earlier", 0, before);
    cluster.change(move(b, a));
    assertThat(cluster.texts(a)).containsEntry("x", "sealed");
  }

  @Test
  void oneFromATrimmedCopyIsRefusedThen() {
    long before = swapInTrimmed();
    cluster.spread(a, "x", "{\"kept\":0,\"left out\":2}", 0, before);
    assertRefused(b, a, Step.FOLLOW);
  }

  @Test
  void andIfAFailedWriteWouldUndoANoop() {
    long before = swapInTrimmed();
    cluster.storeAgain(b, "x");
    cluster.spread(a, "x", "{\"kept\":3,\"left out\":2}", 0, before);
    assertRefused(b, a, Step.FOLLOW);
  }

  @Test
  void otherwiseANoopInATrimmedCopyStoresTheWholeDocumentAgain() {
    swapInTrimmed();
    long swapped = cluster.viewOf(a);
    cluster.storeAgain(b, "x");
    cluster.change(move(b, a));
    assertThat(cluster.texts(a)).containsEntry("x", WHOLE);
    assertThat(Comparison.viewOf(cluster.read(a, "x"))).isGreaterThan(swapped);
  }

  @Test
  void aDocumentThatTheCopyHadBeforehandUndoesNoDelete() {
    cluster.write(b, "x", "sample");
    cluster.write(b, "own", "text");
    cluster.write(a, "x", null);
    cluster.reindex(a, b);
    assertRefused(a, b, Step.FOLLOW);

    cluster.write(b, "x", null);
    cluster.change(move(a, b));
    assertThat(cluster.texts(b)).containsOnlyKeys("own");
  }

  @Test
  void oneThatWasMergedInStaysThoughItsIndexIsDeleted() {
    swapIn();
    int extra = cluster.create("extra");
    int c = cluster.create("c");
    cluster.write(extra, "merged", "text");
    cluster.reindex(extra, c);
    cluster.delete(extra);
    cluster.give(new CollectionCommand.Join(List.of(b, c)));
    cluster.reindex(b, c);
    cluster.change(move(b, c));
    assertThat(cluster.texts(c)).containsOnlyKeys("merged", "x");
  }

  /** Gives the view in which the document was written. */
  private long swapInTrimmed() {
    long before = cluster.viewOf(a);
    cluster.write(a, "x", WHOLE);
    cluster.finish(cluster.begin(List.of(a), b, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    cluster.plant(b, "x", "{\"kept\":1}", cluster.read(b, "x").version());
    cluster.change(move(a, b));
    return before;
  }

  private void reindexWithNumbers() {
    cluster.finish(cluster.begin(List.of(a), b, 0), Mode.EXTERNAL, true);
  }

  private void loseVersionAfterDelete(Runnable copy) {
    cluster.write(a, "x", null);
    var deleted = cluster.read(a, "x");
    cluster.feed(a, "x", "published", 1);
    copy.run();
    cluster.revert(a, deleted);
    cluster.reindex(a, b);
  }

  private void loseSecondVersion(long first) {
    long before = cluster.viewOf(a);
    cluster.feed(a, "x", "redacted", 2);
    cluster.reindex(a, b);
    cluster.give(AdvanceCopy.of(cluster.edge(a, b), Step.DOUBT));
    cluster.spread(a, "x", "old", first, before);
  }

  private void swapIn() {
    cluster.reindex(a, b);
    cluster.change(move(a, b));
  }

  private static Alias.Action[] move(int from, int to) {
    return new Alias.Action[] {new Alias.Remove(from, "live"), new Alias.Add(to, "live", "", null)};
  }

  private void assertRefused(int from, int to, Step step) {
    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(from, to), step))
        .hasMessageContaining("[x]");
  }
}
