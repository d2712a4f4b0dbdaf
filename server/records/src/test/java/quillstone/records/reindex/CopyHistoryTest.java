package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.Command;
import quillstone.http.ApiException;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.WriteIds;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyOrigin;
import quillstone.model.schema.CopyRecord.Handover;
import quillstone.records.reindex.ReindexRule.Mode;
import quillstone.testkit.KnownBug;

class CopyHistoryTest {
  private static final Map<String, String> EDITED = Map.of("edited", "redacted");

  private final ModelCluster cluster = new ModelCluster();
  private final int a = fill(cluster, cluster.create("a", "live"));
  private final int b = cluster.create("b");
  private final int c = cluster.create("c");

  @Test
  void everyRunHoldsTheSwapBackUntilItOrOneThatCoversItHasEnded() {
    cluster.reindex(a, b);
    BeginCopy earlier = cluster.begin(List.of(a), b, 0);
    cluster.begin(List.of(a), b, 0);
    cluster.finish(earlier, Mode.INTERNAL, false);
    part(a, b);
    assertRefused(() -> swap(a, b), "has not ended well");

    cluster.begin(List.of(a), b, 2);
    edit(cluster, a);
    cluster.reindex(a, b);
    swap(a, b);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void aNamePassesOnlyAlongACopyThatHasBeenWatchedWithoutABreak() {
    cluster.reindex(a, b);
    List<Alias.Action> move = List.of(remove(a), add(b));
    assertRefused(() -> cluster.rename(move, false, List.of()), "came in between");
    assertRefused(
        () -> cluster.rename(move, false, List.of(cluster.edge(a, b))), "came in between");
    Copy first = cluster.catchUp(cluster.edge(a, b), Step.FOLLOW);
    cluster.give(AdvanceCopy.of(first, Step.ABANDON));
    Copy second = cluster.catchUp(cluster.edge(a, b), Step.FOLLOW);
    assertRefused(() -> cluster.rename(move, false, List.of(first)), "came in between");
    assertRefused(
        () -> cluster.give(new CollectionCommand.UncheckedRename(move, false, Map.of())),
        "came in between");

    cluster.rename(move, false, List.of(second));
    assertThat(cluster.catalog().copies().swappedAt(a)).isGreaterThan(second.revision());
  }

  @Test
  void aPartialCopyGetsTheNameOnlyIfNothingWasWritten() {
    part(a, b);
    edit(cluster, a);
    part(a, c);
    assertRefused(() -> swap(a, b), "");
    swap(a, c);
    assertThat(cluster.texts(c)).isEqualTo(EDITED);
  }

  @Test
  void soDoesOneOfSeveralSources() {
    cluster.write(b, "other", "text");
    cluster.give(new CollectionCommand.Join(List.of(a, b)));
    cluster.begin(List.of(a, b), c, 0);
    cluster.finish(cluster.begin(List.of(a, b), c, 0), Mode.INTERNAL, false);
    swap(a, c);
    swap(c, a);
    assertThat(cluster.texts(a)).containsOnlyKeys("edited", "deleted", "other");
  }

  @Test
  void aCopyWithATemplatesAliasCanBeDroppedOrSwappedInButGetsNoDeletesUnasked() {
    int trial = cluster.create("trial", "live");
    cluster.reindex(a, trial);
    cluster.delete(trial);
    int next = cluster.create("next", "live");
    cluster.reindex(a, next);
    edit(cluster, a);

    assertRefused(() -> cluster.delete(a), "");
    assertRefused(() -> cluster.change(remove(a)), "");
    assertThat(cluster.texts(next)).hasSize(2);
    swap(a, next);
    assertThat(cluster.texts(next)).isEqualTo(EDITED);
  }

  @Test
  void aNameOfADeletedIndexGoesOnlyToACopyThatLackedNothing() {
    cluster.reindex(a, b);
    edit(cluster, a);
    cluster.reindex(a, c);
    cluster.delete(a);

    assertThat(cluster.texts(b)).as("a snapshot").hasSize(2);
    assertRefused(() -> cluster.change(add(b)), "has been deleted");
    assertRefused(() -> cluster.change(new Alias.Add(b, "a", "", null)), "has been deleted");
    cluster.change(add(c), new Alias.Add(c, "a", "", null));
  }

  @Test
  void aNameThatReturnsToItsIndexMovesNothing() {
    cluster.reindex(a, b);
    swap(a, b);
    edit(cluster, a);
    cluster.change(remove(b));
    cluster.change(add(b));
    assertThat(cluster.texts(b)).hasSize(2);
  }

  @Test
  void aSwapBackBringsWhatWasWrittenToTheCopyBeforeItsSwap() {
    cluster.reindex(a, b);
    edit(cluster, b);
    swap(a, b);
    swap(b, a);
    assertThat(cluster.texts(a)).isEqualTo(EDITED);
  }

  @Test
  void aSecondAliasBringsNothingOverWhatTheFirstHasWritten() {
    cluster.change(new Alias.Add(a, "second", "", null));
    Runnable second =
        () -> cluster.change(new Alias.Remove(a, "second"), new Alias.Add(b, "second", "", null));
    cluster.reindex(a, b);
    swap(a, b);
    cluster.write(a, "edited", "earlier");
    edit(cluster, b);

    assertRefused(second, "");
    cluster.write(a, "edited", "redacted");
    second.run();
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void indicesServeByTurnsAndInAChainAndBack() {
    for (int[] turn : new int[][] {{a, b}, {b, a}, {a, b}, {b, c}, {c, a}}) {
      cluster.reindex(turn[0], turn[1]);
      cluster.write(turn[0], "edited", "in " + turn[0]);
      swap(turn[0], turn[1]);
    }
    edit(cluster, a);
    swap(a, c);
    swap(c, b);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void theRecordDoesNotGrowWithCopiesThatComeAndGo() {
    int old = a;
    for (int i = 0; i < 20; i++) {
      int next = cluster.create("turn" + i % 2);
      cluster.reindex(old, next);
      swap(old, next);
      cluster.delete(old);
      old = next;
    }
    assertThat(cluster.catalog().copies().edges()).hasSizeLessThan(3);
    assertThat(cluster.catalog().copies().relatives()).hasSizeLessThan(4);
  }

  @Test
  void noCopyUndoesWritesToItsSource() {
    int own = fill(cluster, cluster.create("own"));
    cluster.reindex(own, b);
    edit(cluster, own);
    assertRefused(() -> cluster.reindex(b, own), "may be newer");
    assertThat(cluster.texts(own)).isEqualTo(EDITED);

    cluster.reindex(a, c);
    assertRefused(() -> cluster.reindex(c, a), "is in service");
    assertRefused(() -> part(c, a), "is in service");
  }

  @Test
  void anIndexIsFilledAfterARolloverAroundWhatItHasBeenGiven() {
    cluster.write(a, "kept", "text");
    swap(a, b);
    edit(cluster, b);
    cluster.begin(List.of(a), b, 0);
    cluster.finish(cluster.begin(List.of(a), b, 0), Mode.INTERNAL, true);
    cluster.reindex(b, c);
    swap(b, c);
    assertThat(cluster.texts(c)).isEqualTo(Map.of("edited", "redacted", "kept", "text"));
  }

  @Test
  void anIndexInServiceIsFedFromAnotherAgainAndAgain() {
    for (String text : List.of("first", "second")) {
      cluster.write(b, "edited", text);
      cluster.reindex(b, a);
      assertThat(cluster.texts(a)).containsEntry("edited", text);
    }
  }

  @Test
  void aSwapWaitsForWhatAnOverrideLeftOutAndThenCarriesIt() {
    cluster.leaveOutReplica(a);
    cluster.reindex(a, b);
    assertRefused(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW), "override");
    cluster.merge(a, "edited", "redacted");
    swap(a, b);
    assertThat(cluster.texts(b)).containsEntry("edited", "redacted");
  }

  @Test
  void aPlainSwapListsOnlyWhatHasChanged() {
    cluster.reindex(a, b);
    assertThat(CatchUp.toList(cluster.edge(a, b)).sinceView()).isPositive();
  }

  @Test
  void aNamesLastIndexIsOnRecordUntilItHasBeenFenced() {
    cluster.change(remove(a));
    cluster.change(add(b));
    long view = requireNonNull(cluster.catalog().ownerOf(b)).revision();
    cluster.give(new AdvanceCopy(a, b, Step.FENCED, view - 1));
    assertThat(cluster.catalog().copies().handovers()).containsExactly(new Handover(a, b, view));

    cluster.give(new AdvanceCopy(a, b, Step.FENCED, view));
    assertThat(cluster.catalog().copies().handovers()).isEmpty();
  }

  @Test
  void aNameThatComesBeforeALineageHasSettledGets503() {
    cluster.order(new Command.OnCollections(new CollectionCommand.Join(List.of(a, b))));
    String why = requireNonNull(catchThrowable(() -> swap(a, b))).getMessage();
    var rejected = CompletableFuture.failedFuture(new IllegalArgumentException(why));

    assertThatThrownBy(() -> Overtaken.retrying(rejected::join))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(503));
  }

  @Test
  void noJoinRestsOnAnOlderCatalog() {
    BeginCopy first = cluster.beginning(List.of(a), c, 0);
    BeginCopy second = cluster.beginning(List.of(b), c, 0);
    var implied = new CollectionCommand.JoinAsSeen(List.of(b, c), second.seen());
    cluster.give(first);
    assertRefused(() -> cluster.give(second), "several lineages");
    assertRefused(() -> cluster.give(implied), "came in between");
  }

  @Test
  void aCopyThatAnEarlierReleaseLeftWaitingStillCatchesUp() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    int copy = fill(old, old.create("copy", "preview"));
    int partial = old.create("partial");
    old.give(new CollectionCommand.Join(List.of(source, copy, partial)));
    old.give(new CollectionCommand.Track(copy, source, CopyOrigin.Stage.COPYING, 0));
    fill(old, copy);
    long basis = requireNonNull(old.catalog().ownerOf(copy)).revision();
    old.give(new CollectionCommand.Track(copy, source, CopyOrigin.Stage.COPIED, basis));
    edit(old, source);
    assertThat(old.catalog().copyRecord()).isNull();
    assertRefused(() -> old.reindex(source, copy), "older release");

    old.upgrade();
    assertRefused(() -> old.change(remove(source), add(partial)), "no direct copy");
    old.change(remove(source), add(copy));
    assertThat(old.texts(copy)).isEqualTo(EDITED);
  }

  @Test
  void aNoopUndoesNoEditOfTheCopy() {
    cluster.reindex(a, b);
    edit(cluster, b);
    cluster.storeAgain(a, "edited");
    assertRefused(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW), "in both");
  }

  @Test
  void updatesThroughTheAliasNeverConflictWithWhatHasBeenCarriedOver() {
    cluster.reindex(a, b);
    for (int turn = 0; turn < 5; turn++) {
      int from = turn % 2 == 0 ? a : b;
      int to = turn % 2 == 0 ? b : a;
      cluster.update(from, "edited", "turn " + turn);
      swap(from, to);
      cluster.storeAgain(from, "edited"); // It was under way as the alias moved.
      assertThat(cluster.texts(to)).containsEntry("edited", "turn " + turn);
    }

    cluster.update(a, "edited", "redacted");
    cluster.update(b, "edited", "another");
    assertRefused(() -> cluster.catchUp(cluster.edge(b, a), Step.FOLLOW), "in both");
  }

  @Test
  void aPipelineRunsAgain() {
    for (String day : List.of("first", "second")) {
      cluster.write(c, day, "text");
      cluster.reindex(c, b);
      cluster.reindex(b, a);
    }
    assertThat(cluster.texts(a)).containsKeys("first", "second");
  }

  @Test
  void aFurtherPartIsCopiedAroundWhatHasBeenWrittenSinceTheFirstsSwap() {
    part(a, b);
    swap(a, b);
    edit(cluster, b);
    cluster.write(a, "tenant", "text");
    cluster.finish(cluster.begin(List.of(a), b, 2), Mode.CREATE, true);
    assertThat(cluster.texts(b)).isEqualTo(Map.of("edited", "redacted", "tenant", "text"));
  }

  @Test
  void aNameReachesNoStaleCopyByWayOfARollover() {
    cluster.reindex(a, b);
    edit(cluster, a);
    swap(a, c);
    assertRefused(
        () -> {
          cluster.reindex(c, b);
          swap(c, b);
        },
        "");
  }

  @Test
  void indexingARetiredDocumentAgainMakesItNoNewer() {
    cluster.reindex(a, b);
    edit(cluster, b);
    swap(a, b);
    cluster.updateByQuery(a);
    assertRefused(() -> swap(b, a), "");
    fill(cluster, a);
    assertRefused(() -> swap(b, a), "");

    edit(cluster, a);
    swap(b, a);
    assertThat(cluster.texts(a)).isEqualTo(EDITED);
  }

  @Test
  void anIndexThatIsCreatedAgainIsNotFilledFromAStaleCopy() {
    cluster.reindex(a, b);
    edit(cluster, a);
    cluster.delete(a);
    assertRefused(() -> cluster.reindex(b, cluster.create("a", "live")), "");
  }

  @Test
  void norFromACopyOfOneUnlessThatIsForced() {
    cluster.reindex(a, b);
    cluster.reindex(b, c);
    cluster.delete(b);
    edit(cluster, a);
    cluster.delete(a);
    int again = cluster.create("a");

    assertRefused(() -> cluster.reindex(c, again), "catch_up=false");
    cluster.give(cluster.beginning(List.of(c), again, 0, true));
  }

  @Test
  void anIndexIsRebuiltInPlaceIfNothingWasWrittenMeanwhile() {
    int index = a;
    for (int turn = 0; turn < 3; turn++) {
      int spare = cluster.create("spare");
      cluster.reindex(index, spare);
      cluster.delete(index);
      index = cluster.create("a", "live");
      cluster.reindex(spare, index);
      cluster.delete(spare);
      edit(cluster, index);
    }
    assertThat(cluster.texts(index)).isEqualTo(EDITED);
  }

  @Test
  void theNamesOfATrialAndOfARetiredIndexAreUsedAgain() {
    cluster.reindex(a, b);
    cluster.force(new Alias.RemoveIndex(b));
    int green = cluster.create("b");
    cluster.reindex(a, green);
    swap(a, green);
    cluster.force(new Alias.RemoveIndex(a));
    int blue = cluster.create("a");
    cluster.reindex(green, blue);
    edit(cluster, green);
    swap(green, blue);
    assertThat(cluster.texts(blue)).isEqualTo(EDITED);
  }

  @Test
  void aBufferTakesTheWritesWhileItsPredecessorIsCopied() {
    swap(a, c);
    BeginCopy earlier = cluster.begin(List.of(a), b, 0);
    cluster.finish(earlier, Mode.INTERNAL, false);
    edit(cluster, c);
    cluster.reindex(c, b);
    BeginCopy again = cluster.begin(List.of(a), b, 0);
    assertRefused(() -> swap(c, b), "has not ended well");

    cluster.finish(again, Mode.CREATE, true);
    swap(c, b);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void whatWasDeletedAfterARolloverDoesNotComeBackAfterASwap() {
    swap(a, b);
    cluster.reindex(a, b);
    edit(cluster, b);
    cluster.reindex(b, c);
    swap(b, c);
    assertRefused(() -> cluster.begin(List.of(a), c, 0), "earlier index");
  }

  @Test
  void aNameIsFencedAsWellIfItIsForcedOrComesWithANewIndex() {
    cluster.force(remove(a), add(b));
    cluster.change(remove(b));
    int next = cluster.create("next", "live");

    assertThat(cluster.catalog().copies().handovers())
        .extracting(each -> List.of(each.from(), each.to()))
        .containsExactly(List.of(a, b), List.of(b, next));
  }

  @Test
  void anIndexThatIsRebuiltInPlaceGetsItsAliasAfterwards() {
    cluster.reindex(a, b);
    cluster.delete(a);
    int again = cluster.create("a");
    BeginCopy back = cluster.begin(List.of(b), again, 0);
    assertRefused(() -> cluster.change(add(again)), "has not ended well");

    cluster.finish(back, Mode.INTERNAL, false);
    cluster.change(add(again));
  }

  @Test
  void aFormerHomeThatIsAddedBesideThePresentOneCanBeRemovedAgain() {
    cluster.reindex(a, c);
    cluster.reindex(a, b);
    cluster.write(a, "edited", "in a");
    swap(a, b);
    cluster.reindex(b, c);
    swap(b, c);
    edit(cluster, c);

    cluster.change(add(a));
    cluster.change(remove(a));
    assertThat(cluster.texts(c)).isEqualTo(EDITED);

    cluster.change(add(a));
    cluster.write(a, "direct", "shown through the name");
    assertRefused(() -> cluster.change(remove(a)), "[direct]");
  }

  @Test
  void aSwapBackPutsNoTrimmedDocumentOverAWholeOne() {
    cluster.reindex(a, b);
    swap(a, b);
    cluster.finish(cluster.begin(List.of(b), c, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    swap(b, c);
    cluster.vouch(cluster.catchUp(cluster.edge(c, b), Step.FOLLOW), "edited");
    cluster.update(c, "edited", "part");
    assertRefused(() -> cluster.catchUp(cluster.edge(c, b), Step.FOLLOW), "only part");
    assertThat(cluster.texts(b)).containsEntry("edited", "original");

    edit(cluster, c);
    swap(c, b);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void anExternalVersionDoesNotOutrankALaterWriteWithNone() {
    cluster.feed(a, "edited", "secret", 5);
    cluster.feed(a, "deleted", "secret", 5);
    swap(a, b);
    edit(cluster, b);
    cluster.finish(cluster.begin(List.of(a), b, 0), Mode.INTERNAL, true);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void aCopyWithAnAliasUndoesNoWritesToASourceWithNone() {
    fill(cluster, b);
    cluster.change(new Alias.Add(c, "reports", "", null));
    cluster.reindex(b, c);
    edit(cluster, b);
    assertRefused(() -> cluster.reindex(c, b), "may be newer");
    assertRefused(() -> cluster.reindex(c, b), "may be newer");
    assertThat(cluster.texts(b)).isEqualTo(EDITED);
  }

  @Test
  void aTradeCarriesTheLiveIndexsWritesEachTime() {
    cluster.change(new Alias.Add(b, "staging", "", null));
    cluster.reindex(a, b);
    edit(cluster, a);
    trade(a, b);
    assertThat(cluster.texts(b)).isEqualTo(EDITED);

    cluster.update(b, "edited", "before a trade that is given up");
    cluster
        .prepare(tradeOf(b, a), true)
        .forEach(edge -> cluster.give(AdvanceCopy.of(edge, Step.ABANDON)));
    cluster.update(b, "edited", "again");
    trade(b, a);
    assertThat(cluster.texts(a)).isEqualTo(Map.of("edited", "again"));
  }

  @Test
  void afterATradeOnlyTheLiveIndexIsReindexedIntoTheOther() {
    cluster.change(new Alias.Add(b, "staging", "", null));
    cluster.reindex(a, b);
    List<Copy> caughtUp = cluster.prepare(tradeOf(a, b), true);
    cluster.write(a, "edited", "during the trade");
    cluster.vouch(cluster.edge(a, b), "edited");
    cluster.rename(tradeOf(a, b), false, caughtUp);
    edit(cluster, b);

    assertRefused(() -> cluster.reindex(a, b), "is in service");
    cluster.reindex(b, a);
    trade(b, a);
    assertThat(cluster.texts(a)).isEqualTo(EDITED);
  }

  @Test
  void aTradeBringsNoneOfTheCopysWritesToTheLiveIndex() {
    cluster.change(new Alias.Add(b, "staging", "", null));
    cluster.reindex(a, b);
    trade(a, b);
    trade(b, a);
    Map<String, String> live = cluster.texts(a);

    edit(cluster, b);

    assertRefused(() -> trade(a, b), "");
    assertThat(cluster.texts(a)).isEqualTo(live);
  }

  @Test
  void aSwapBackStripsNoDocumentThatOnceCameFromTheTrimmedIndex() {
    cluster.reindex(a, b);
    swap(a, b);
    cluster.finish(cluster.begin(List.of(b), a, ModelCluster.TRIMMING), Mode.INTERNAL, false);
    swap(b, a);
    cluster.update(a, "edited", "part");

    assertRefused(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW), "only part");
    assertThat(cluster.texts(b)).containsEntry("edited", "original");
  }

  /** How the first two indices of a rollover give way to their copies. */
  enum Remapping {
    IN_TURN,
    AT_ONCE,
    IN_TWO_REQUESTS,
    NO_SWAP
  }

  @ParameterizedTest
  @EnumSource
  void aMergeOfARolloversCopiesKeepsTheLaterText(Remapping how) {
    int newest = cluster.create("newest");
    rollOver(a, b);
    cluster.write(b, "edited", "redacted");
    rollOver(b, newest);
    int b2 = copyOf(b);
    int a2 = copyOf(a);
    switch (how) {
      case IN_TURN -> {
        swap(b, b2);
        swap(a, a2);
      }
      case AT_ONCE -> cluster.change(remove(a), remove(b), add(a2), add(b2));
      case IN_TWO_REQUESTS ->
          List.of(remove(b), add(b2), add(a2), remove(a)).forEach(cluster::change);
      case NO_SWAP -> {}
    }

    assertThat(merge(Mode.INTERNAL, a2, b2, newest)).containsEntry("edited", "redacted");
  }

  @Test
  void soDoesOneWhoseCopiesWereEachSwappedInBeforeTheNextWasMade() {
    int newest = cluster.create("newest");
    cluster.change(new Alias.Add(a, "live", "", false), new Alias.Add(b, "live", "", true));
    cluster.write(b, "edited", "redacted");
    cluster.change(new Alias.Add(b, "live", "", false), new Alias.Add(newest, "live", "", true));
    int b2 = cluster.create("b2");
    cluster.reindex(b, b2);
    swap(b, b2);
    int a2 = cluster.create("a2");
    cluster.reindex(a, a2);
    swap(a, a2);
    cluster.give(new CollectionCommand.Join(List.of(a2, b2, newest)));

    cluster.finish(cluster.begin(List.of(a2, b2, newest), c, 0), Mode.INTERNAL, false);

    assertThat(cluster.texts(c)).containsEntry("edited", "redacted");
  }

  @Test
  void soDoesOneThatOnlyCreates() {
    rollOver(a, b);
    cluster.write(b, "edited", "redacted");
    assertThat(merge(Mode.CREATE, a, b)).containsEntry("edited", "redacted");
  }

  @Test
  void soDoesOneWhoseEarlierIndexTakesAnotherAliassWrites() {
    cluster.change(new Alias.Add(a, "corrections", "", true));
    rollOver(a, b);
    cluster.write(b, "edited", "redacted");
    rollOver(b, cluster.create("newest"));
    assertThat(merge(Mode.INTERNAL, a, b)).containsEntry("edited", "redacted");
  }

  @Test
  void aCopyTakesItsSourcesPlaceInASeriesWithNoWriteIndex() {
    cluster.change(add(b));
    int a2 = copyOf(a);
    swap(a, a2);
    cluster.write(b, "edited", "second");
    int third = cluster.create("third", "live");
    cluster.write(third, "edited", "redacted");
    assertThat(merge(Mode.INTERNAL, a2, b, third)).containsEntry("edited", "redacted");
  }

  @Test
  void aMergeOfIndicesThatServedByTurnsDoesNotGuess() {
    rollOver(a, b);
    cluster.write(b, "edited", "redacted");
    rollOver(b, a);
    assertRefused(() -> merge(Mode.INTERNAL, a, b), "either may be the later");

    cluster.write(a, "edited", "redacted");
    assertThat(merge(Mode.INTERNAL, a, b)).containsEntry("edited", "redacted");
  }

  @Test
  void aMergeOfARolloverRevivesNoDeletedId() {
    swap(a, b);
    edit(cluster, b);
    cluster.finish(cluster.begin(List.of(a, b), c, 0), Mode.INTERNAL, false);
    assertRefused(() -> swap(b, c), "");

    cluster.write(c, "deleted", null);
    swap(b, c);
    assertThat(cluster.texts(c)).isEqualTo(EDITED);
  }

  @Test
  void anAliasThatComesLaterFromAnOlderIndexRevivesNoDeletedId() {
    cluster.change(new Alias.Add(a, "second", "", null));
    cluster.reindex(a, c);
    cluster.write(a, "brief", "text");
    cluster.reindex(a, b);
    swap(a, b);
    cluster.write(b, "brief", null);
    cluster.reindex(b, c);
    swap(b, c);

    assertRefused(
        () -> cluster.change(new Alias.Remove(a, "second"), new Alias.Add(c, "second", "", null)),
        "");
    assertThat(cluster.texts(c)).doesNotContainKey("brief");
  }

  @Test
  void anUpdateByQueryInTheCopyUndoesNoWriteThatTheReindexMissed() {
    long before = cluster.viewOf(a);
    cluster.reindex(a, b);
    cluster.give(AdvanceCopy.of(cluster.edge(a, b), Step.DOUBT));
    cluster.spread(a, "edited", "redacted", 0, before);
    cluster.updateByQuery(b);
    assertRefused(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW), "[edited]");
  }

  @Test
  void aSwapBackLetsNoFailedWriteUndoANoopOrLendItsVersion() {
    cluster.reindex(a, b);
    long before = cluster.viewOf(a);
    swap(a, b);
    cluster.spread(a, "edited", "secret", 0, before);
    cluster.storeAgain(b, "edited");
    cluster.spread(a, "fed", "tenth", 10, before);
    cluster.feed(b, "fed", "seventh", 7);
    assertRefused(() -> cluster.catchUp(cluster.edge(b, a), Step.FOLLOW), "[fed]");

    cluster.feed(b, "fed", "tenth", 10);
    swap(b, a);
    assertThat(cluster.texts(a)).containsEntry("edited", "original").containsEntry("fed", "tenth");
  }

  @Test
  void anEarlierReleasesCopyUndoesNoWriteThatItsReindexMissed() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    long before = old.viewOf(source);
    int copy = copyAsReleased(old, source);
    old.upgrade();
    old.spread(source, "edited", "redacted", 0, before);
    assertRefused(() -> old.catchUp(old.edge(source, copy), Step.FOLLOW), "[edited]");
  }

  @Test
  void anEarlierReleasesWriteIdIsNotTakenToSayWhenItBegan() {
    var old = new ModelCluster(4);
    int source = old.create("source", "live");
    Copy edge = old.edge(source, copyAsReleased(old, source));
    var byChance = new Version(false, 0, new Stamp(edge.since(), 1, WriteIds.ofClient(0, true, 1)));

    assertThat(byChance.begunBy()).isZero();
    assertThat(edge.beganBefore(byChance, edge.since())).isFalse();
    assertThat(edge.reversed(edge.since()).beganBefore(byChance, edge.since())).isFalse();
  }

  @Test
  void aReadFromBeforeASwapShowsNothingThatALaterWriteDidNotSee() {
    cluster.reindex(a, b);
    Copy watched = cluster.catchUp(cluster.edge(a, b), Step.FOLLOW);
    cluster.spread(a, "failed", "first", 0, cluster.viewOf(a));
    cluster.rename(List.of(remove(a), add(b)), false, List.of(watched));
    cluster.update(b, "failed", "created");
    assertRefused(() -> cluster.vouch(watched, "failed"), "came first");
  }

  @Test
  void aRolloversArchivedIndicesAreDeleted() {
    int newest = cluster.create("newest");
    rollOver(a, b);
    rollOver(b, newest);
    merge(Mode.INTERNAL, a, b);
    cluster.delete(a);
    cluster.delete(b);
    assertThat(cluster.catalog().withAlias("live")).hasSize(1);
  }

  @Test
  @KnownBug("kinship-refuses-reindexes-that-worked-and-lose-nothing")
  void anArchivedIndexIsDeletedThoughAnotherOfItsAliasHasBeenArchivedToo() {
    cluster.change(add(b));
    cluster.give(new CollectionCommand.Join(List.of(a, b, c)));
    cluster.reindex(a, c);
    cluster.reindex(b, c);
    assertThatCode(() -> cluster.delete(a)).doesNotThrowAnyException();
  }

  @Test
  void soIsOneOfAnAliasThatWasOnlyEverSearched() {
    int one = cluster.create("one");
    int other = cluster.create("other");
    cluster.change(new Alias.Add(one, "all", "", null), new Alias.Add(other, "all", "", null));
    cluster.give(new CollectionCommand.Join(List.of(one, other, c)));
    cluster.reindex(one, c);
    cluster.reindex(other, c);
    assertThatCode(() -> cluster.delete(one)).doesNotThrowAnyException();
  }

  @Test
  void aCopyThatIsSwappedInBesideAGuestCanBecomeTheWriteIndex() {
    cluster.reindex(a, b);
    swap(a, b);
    cluster.reindex(b, c);
    cluster.change(add(a));
    edit(cluster, b);
    swap(b, c);
    assertThatCode(() -> cluster.change(new Alias.Add(c, "live", "", true)))
        .doesNotThrowAnyException();
    assertThat(cluster.texts(c)).isEqualTo(EDITED);
  }

  /** That release told the controllers nothing of a reindex with {@code lineage=separate}. */
  @Test
  void anEarlierReleasesSeparateCopyIsNotSwappedInWithoutLaterWrites() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    int copy = fill(old, old.create("copy"));
    old.upgrade();
    edit(old, source);
    assertRefused(() -> old.change(remove(source), add(copy)), "before the upgrade");
    assertRefused(() -> old.change(new Alias.Add(copy, "live", "", true)), "before the upgrade");
    int second = old.create("second");
    old.reindex(copy, second);
    assertRefused(() -> old.change(remove(source), add(second)), "before the upgrade");
    old.change(add(copy));
    assertRefused(() -> old.delete(source), "before the upgrade");
  }

  @Test
  void norOnceItsSourceHasBeenDeleted() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    int copy = fill(old, old.create("copy"));
    old.upgrade();
    edit(old, source);
    old.delete(source);
    assertRefused(() -> old.change(add(copy)), "before the upgrade");
    old.change(add(old.create("new")));
  }

  @Test
  void onceItIsReindexedAgainItGetsTheDeletesThatItHasMissed() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    int copy = fill(old, old.create("copy"));
    edit(old, source);
    old.upgrade();
    old.reindex(source, copy);
    old.change(remove(source), add(copy));
    assertThat(old.texts(copy)).isEqualTo(EDITED);
  }

  @Test
  void anAliasMovesBetweenAnEarlierReleasesIndicesThatShareNoId() {
    var old = new ModelCluster(4);
    int source = fill(old, old.create("source", "live"));
    int next = old.create("next");
    old.write(next, "other", "text");
    old.upgrade();
    old.change(remove(source), add(next));
    assertThat(old.texts(next)).containsOnlyKeys("other");
  }

  @Test
  void theGuestBesideACopyThatWasSwappedInLeavesWithoutUndoingAWrite() {
    cluster.reindex(a, b);
    swap(a, b);
    cluster.reindex(b, c);
    cluster.write(b, "edited", "in b");
    cluster.change(add(a));
    cluster.change(remove(b), new Alias.Add(c, "live", "", true));
    edit(cluster, c);
    cluster.change(remove(a));
    assertThat(cluster.texts(c)).isEqualTo(EDITED);
  }

  private static int copyAsReleased(ModelCluster old, int source) {
    int copy = old.create("copy");
    old.give(new CollectionCommand.Join(List.of(source, copy)));
    old.give(new CollectionCommand.Track(copy, source, CopyOrigin.Stage.COPYING, 0));
    fill(old, copy);
    long basis = requireNonNull(old.catalog().ownerOf(copy)).revision();
    old.give(new CollectionCommand.Track(copy, source, CopyOrigin.Stage.COPIED, basis));
    return copy;
  }

  private void rollOver(int from, int to) {
    cluster.change(new Alias.Add(from, "live", "", false), new Alias.Add(to, "live", "", true));
  }

  private int copyOf(int source) {
    int copy = cluster.create("copy-of-" + source);
    cluster.reindex(source, copy);
    return copy;
  }

  private Map<String, String> merge(Mode mode, Integer... sources) {
    cluster.give(new CollectionCommand.Join(List.of(sources)));
    cluster.finish(cluster.begin(List.of(sources), c, 0), mode, mode == Mode.CREATE);
    return cluster.texts(c);
  }

  private void part(int source, int target) {
    cluster.finish(cluster.begin(List.of(source), target, 1), Mode.INTERNAL, false);
  }

  private void trade(int live, int staging) {
    cluster.change(tradeOf(live, staging).toArray(Alias.Action[]::new));
  }

  private static List<Alias.Action> tradeOf(int live, int staging) {
    return List.of(
        remove(live),
        add(staging),
        new Alias.Remove(staging, "staging"),
        new Alias.Add(live, "staging", "", null));
  }

  private void swap(int from, int to) {
    cluster.change(remove(from), add(to));
  }

  private static int fill(ModelCluster cluster, int index) {
    cluster.write(index, "edited", "original");
    cluster.write(index, "deleted", "original");
    return index;
  }

  private static void edit(ModelCluster cluster, int index) {
    cluster.write(index, "edited", "redacted");
    cluster.write(index, "deleted", null);
  }

  private static Alias.Action add(int index) {
    return new Alias.Add(index, "live", "", null);
  }

  private static Alias.Action remove(int index) {
    return new Alias.Remove(index, "live");
  }

  private static void assertRefused(Runnable request, String why) {
    assertThatThrownBy(request::run).isInstanceOf(ApiException.class).hasMessageContaining(why);
  }
}
