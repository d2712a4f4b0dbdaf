package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.log.Position;
import quillstone.control.placement.CollectionPlacer;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.EndedLineage;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Codec;

class CatalogTransitionTest {
  private static final List<Member> NODES = dataNodes(6, 3);
  private static final Set<NodeId> ALL_UP =
      NODES.stream().map(Member::id).collect(Collectors.toSet());

  private Ledger ledger =
      Ledger.of(
              new Command.Found(
                  1,
                  new CollectionSpec("archive", 4, Mapping.DEFAULT),
                  false,
                  NODES,
                  Layout.place(4, NODES, 1)))
          .apply(new Command.OnShards(new ShardCommand.TrackHolders()))
          .ledger();

  @Test
  void aNewCollectionTakesTheNextNumbersAndOpensOnceItIsSettled() {
    CollectionEntry dockets = create("dockets", 3);
    assertThat(dockets.shards()).hasToString("4-6");
    assertThat(dockets.phase()).isEqualTo(Phase.OPENING);
    assertThat(dockets.lineage()).isNotEqualTo(named("archive").lineage());

    settle(dockets.lineage(), false);

    assertThat(named("dockets").phase()).isEqualTo(Phase.OPEN);
    assertThat(ledger.groups().copysets()).hasSize(2);
    assertThat(apply(creation("dockets", 1))).isInstanceOf(ShardOutcome.Rejected.class);
  }

  @Test
  void theLastMemberOfALineageLeavesItsTakedownsToAKeeper() {
    apply(CollectionCommand.Rename.deleting(List.of(0)));
    settle(0, true);
    assertThat(ledger.catalog().entries())
        .extracting(CollectionEntry::phase)
        .containsExactly(Phase.CLOSING, Phase.OPENING);
    settle(0, true);
    assertThat(ledger.catalog().entries()).singleElement().matches(CollectionEntry::isKeeper);
    assertThat(ledger.shards().formerHolders().shards()).hasToString("0-3");

    CollectionEntry again = create("archive", 2);
    settle(0, true);

    assertThat(again.lineage()).isZero();
    assertThat(ledger.catalog().entries()).containsExactly(again.in(Phase.OPEN).asMember(0, null));
    assertThat(ledger.catalog().dropped()).hasToString("0-4");
  }

  @Test
  void aLateSettlementDropsNothing() {
    apply(CollectionCommand.Rename.deleting(List.of(0)));
    var late = new CollectionCommand.Settle(0, ledger.catalog().revisionOf(0), false);
    create("archive", 1);

    apply(late);

    assertThat(ledger.catalog().entries())
        .extracting(CollectionEntry::phase)
        .containsExactly(Phase.CLOSING, Phase.OPENING);
  }

  @Test
  void aJoinMovesBothLineagesToANewViewAndTakesTheirFormerNamesAlong() {
    CollectionEntry next = create("next", 2);
    long before = ledger.groups().revision();

    apply(new CollectionCommand.Join(List.of(next.id(), 0)));
    assertThat(ledger.groups().list()).allMatch(group -> group.view() > before);
    apply(CollectionCommand.Rename.deleting(List.of(next.id())));
    settle(0, true);

    assertThat(ledger.catalog().entries()).hasSize(1);
    assertThat(create("next", 1).lineage()).isZero();
  }

  @Test
  void aMillionNumbersLeaveNoTrace() {
    // These begin the record of copies, and leave the entry as the last two do.
    apply(new CollectionCommand.Shut(List.of(0), true));
    apply(new CollectionCommand.Shut(List.of(0), false));
    int bytes = Codec.of(CollectionCatalog.class).encode(ledger.catalog()).length;
    for (int round = 0; round < 100; round++) {
      CollectionEntry scratch = create("scratch" + round, 10_000);
      apply(CollectionCommand.Rename.deleting(List.of(scratch.id())));
      settle(scratch.lineage(), false);
    }

    assertThat(create("last", 1).id()).isEqualTo(1_000_004);
    apply(CollectionCommand.Rename.deleting(List.of(1_000_004)));
    settle(1_000_004, false);
    for (Member node : NODES) {
      long serial = ledger.shards().formerHolders().serial();
      var purged = new ShardCommand.Purged(node.id(), ledger.catalog().dropped(), serial);
      ledger = ledger.apply(new Command.OnShards(purged)).ledger();
    }
    // The next change of the catalog forgets what was purged.
    apply(new CollectionCommand.Shut(List.of(0), true));
    apply(new CollectionCommand.Shut(List.of(0), false));

    // A restore must know each ended lineage, by a name and a mark, however many shards it had.
    assertThat(ledger.catalog().ended())
        .hasSize(101)
        .allSatisfy(
            ended -> assertThat(Codec.of(EndedLineage.class).encode(ended)).hasSizeLessThan(40));
    CollectionCatalog rest = ledger.catalog().with(ledger.catalog().identities(), List.of());
    assertThat(Codec.of(CollectionCatalog.class).encode(rest)).hasSizeLessThan(bytes + 10);
  }

  @Test
  void numbersThatLostEntriesMayHaveGivenOutAreSkipped() {
    ledger = ledger.apply(new Command.OnCollections(creation("dockets", 1)), 1).ledger();

    assertThat(named("dockets").id()).isGreaterThan(1_000_000);
  }

  @Test
  void asManyAreSkippedInAnEraThatIsNumberedByTheClock() {
    long era = Position.eraOf(Position.nextEra(1, 1_800_000_000_000L));
    ledger = ledger.inEra(era, Position.START);
    ledger = ledger.apply(new Command.OnCollections(creation("dockets", 1)), era).ledger();

    assertThat(named("dockets").id()).isBetween(1_000_000, 8_000_000);
  }

  @Test
  void copysetsThatMissAShardBreakTheInvariant() {
    var spec = new CollectionSpec("dockets", 3, Mapping.DEFAULT);

    assertThatThrownBy(
            () -> apply(new CollectionCommand.Create(spec, Layout.place(2, NODES, 1), 0)))
        .hasMessageContaining("each shard");
  }

  @Test
  void smallCollectionsFillEveryNodeAlike() {
    apply(CollectionCommand.Rename.deleting(List.of(0)));
    settle(0, false);

    IntStream.range(0, 10).forEach(i -> create("c" + i, 1));

    assertThat(ledger.groups().shardsByNode().values())
        .hasSize(6)
        .allMatch(held -> held.size() == 5);
  }

  @Test
  void anAliasMovesToAnotherLineageOnlyOnceTheTwoAreJoinedAndSettled() {
    int next = open("next");
    apply(rename(add(0, "current")));
    var swap = rename(new Alias.Remove(0, "current"), add(next, "current"));

    assertThat(apply(swap)).isInstanceOf(ShardOutcome.Rejected.class);
    apply(new CollectionCommand.Join(List.of(0, next)));
    assertThat(apply(swap)).isInstanceOf(ShardOutcome.Rejected.class);
    settle(0, true);
    CollectionEntry first = named("archive");
    apply(swap);

    assertThat(ledger.catalog().withAlias("current")).containsExactly(named("next"));
    assertThat(ledger.catalog().isCurrent(first)).isFalse();
  }

  @Test
  void aNameThatWentOutOfUseStillMoves() {
    int next = open("next");
    apply(rename(add(0, "current")));
    apply(rename(new Alias.Remove(0, "current")));

    assertThat(moves(add(next, "current")))
        .containsExactly(new AliasChange.Move("current", List.of(0), List.of(next), true));
    assertThat(moves(new Alias.RemoveIndex(0), add(next, "archive")))
        .singleElement()
        .matches(AliasChange.Move::plain);
  }

  @Test
  void anAliasThatSpansLineagesNeverJoinsThem() {
    int dockets = open("dockets");
    apply(rename(add(0, "all")));
    assertThat(moves(add(dockets, "all"))).isEmpty();
    apply(rename(add(dockets, "all")));

    assertThat(moves(new Alias.Remove(dockets, "all"))).isEmpty();
    assertThat(moves(new Alias.Remove(0, "all"))).singleElement().matches(move -> !move.plain());
    apply(rename(new Alias.Remove(0, "all")));
    apply(rename(new Alias.Remove(dockets, "all")));
    assertThat(moves(add(0, "all"))).singleElement().matches(move -> !move.plain());
  }

  @Test
  void anAliasOfSeveralMayHaveMovedInWhateverOrderItComesAndGoes() {
    int dockets = open("dockets");
    int next = open("next");
    apply(rename(add(0, "early"), add(dockets, "early"), add(0, "late"), add(dockets, "late")));
    apply(rename(add(next, "early"), new Alias.Remove(0, "late")));

    assertThat(
            List.of(
                moves(new Alias.Remove(0, "early")),
                moves(new Alias.Remove(0, "early"), new Alias.RemoveIndex(open("other"))),
                moves(new Alias.RemoveIndex(0)),
                moves(add(next, "late"))))
        .allSatisfy(
            moves ->
                assertThat(moves)
                    .singleElement()
                    .matches(move -> !move.plain() && move.from().equals(List.of(0))));
    assertThat(moves(add(0, "late"))).isEmpty();
  }

  @Test
  void anAliasThatOnceSpannedIsRememberedUntilItsLastLineageHasASuccessor() {
    int second = open("second");
    int third = open("third");
    apply(rename(add(0, "current")));
    apply(rename(add(second, "current")));
    apply(rename(new Alias.Remove(0, "current")));
    apply(rename(new Alias.Remove(second, "current")));
    assertThat(moves(add(third, "current")))
        .containsExactly(new AliasChange.Move("current", List.of(second), List.of(third), false));

    apply(new CollectionCommand.Join(List.of(0, second, third)));
    settle(0, true);
    assertThat(moves(add(third, "current"))).isEmpty();
    apply(rename(add(third, "current")));

    assertThat(ledger.catalog().leftBehind()).isEmpty();
  }

  @Test
  void anAliasWithAWriteIndexMovesWheneverItLeavesAnother() {
    int reader = open("reader");
    apply(rename(new Alias.Add(0, "feed", "", true)));
    apply(rename(add(reader, "feed")));

    assertThat(moves(new Alias.RemoveIndex(reader))).containsExactly(leaving(reader, 0));
  }

  @Test
  void soDoesOneThatLeavesALineageWhichHasTakenItsWrites() {
    int next = open("next");
    int copy = open("copy");
    apply(rename(add(next, "feed"), new Alias.Add(0, "feed", "", true)));
    apply(rename(add(0, "feed")));
    assertThat(moves(new Alias.RemoveIndex(0))).containsExactly(leaving(0, next));
    assertThat(moves(new Alias.RemoveIndex(next))).isEmpty();

    apply(new CollectionCommand.Join(List.of(0, copy)));
    settle(0, true);
    apply(rename(new Alias.Remove(0, "feed"), add(copy, "feed")));

    assertThat(moves(new Alias.RemoveIndex(copy))).containsExactly(leaving(0, next));
  }

  @Test
  void evenIfItWasRemovedAndMadeAgain() {
    int next = open("next");
    apply(rename(add(0, "feed")));
    apply(rename(new Alias.Remove(0, "feed")));
    apply(rename(add(0, "feed"), add(next, "feed")));
    assertThat(moves(new Alias.RemoveIndex(0))).containsExactly(leaving(0, next));

    apply(rename(new Alias.Remove(0, "feed"), new Alias.Remove(next, "feed")));

    assertThat(moves(add(next, "feed"))).containsExactly(leaving(0, next));
    assertThat(moves(add(0, "feed"), add(next, "feed"))).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(booleans = true)
  void orIfItIsOlderThanTheRecordOfItsWriters(@Nullable Boolean nextWrites) {
    int next = open("next");
    var rollover = List.of(add(0, "feed"), new Alias.Add(next, "feed", "", nextWrites));
    var old = new AliasChange(ledger.catalog(), rollover, 1, FeatureVersion.LINEAGE_HISTORY - 1);
    var retirement = List.of(new Alias.Remove(0, "feed"), add(next, "feed"));
    assertThat(new AliasChange(catalogAfter(old), retirement, 2).moves())
        .containsExactly(leaving(0, next));

    var touched = new AliasChange(catalogAfter(old), List.of(add(next, "feed")), 2);

    assertThat(new AliasChange(catalogAfter(touched), retirement, 3).moves())
        .containsExactly(leaving(0, next));
  }

  private CollectionCatalog catalogAfter(AliasChange change) {
    return ledger.catalog().withEntries(change.holders("feed"));
  }

  @Test
  void anAliasThatNeverTookWritesShrinksFreely() {
    int second = open("second");
    int third = open("third");
    apply(rename(add(0, "all"), add(second, "all"), add(third, "all")));

    assertThat(moves(new Alias.RemoveIndex(0))).isEmpty();
    apply(rename(new Alias.Remove(0, "all")));
    assertThat(moves(new Alias.RemoveIndex(second))).isEmpty();
  }

  @Test
  void aFormerWriteIndexAwaitsAHearingInAViewSinceItsRollover() {
    int next = open("next");
    apply(rename(add(0, "feed")));
    assertThat(named("archive").awaitsHearing()).isFalse();
    apply(rename(new Alias.Add(next, "feed", "", true)));
    long rolled = named("archive").revision();
    apply(new CollectionCommand.Heard(0, rolled));
    apply(rename(new Alias.Add(0, "feed", "", false)));
    assertThat(named("archive").awaitsHearing()).isTrue();
    assertThat(named("next").awaitsHearing()).isFalse();

    apply(new CollectionCommand.Heard(0, named("archive").revision()));
    apply(rename(add(0, "feed")));

    assertThat(named("archive").awaitsHearing()).isFalse();
  }

  private static AliasChange.Move leaving(int from, int to) {
    return new AliasChange.Move("feed", List.of(from), List.of(to), false);
  }

  @Test
  void aLineageThatEndsWithNoTakedownIsNotLeftBehind() {
    int dockets = open("dockets");
    apply(rename(add(0, "all"), add(dockets, "all")));

    apply(CollectionCommand.Rename.deleting(List.of(0, dockets)));
    settle(dockets, false);
    settle(0, true);

    assertThat(ledger.catalog().leftBehind()).containsOnly(Map.entry("all", List.of(0)));
  }

  @Test
  void aNameStandsForAnIndexOrAnAliasAndHasOneWriteIndex() {
    int dockets = open("dockets");
    apply(rename(new Alias.Add(0, "all", "", true)));

    assertThat(
            List.of(
                apply(rename(add(0, "dockets"))),
                apply(creation("all", 1)),
                apply(rename(new Alias.Add(dockets, "all", "", true)))))
        .allMatch(ShardOutcome.Rejected.class::isInstance);
  }

  @Test
  void aNewIndexHasItsAliasesBeforeItOpens() {
    CollectionEntry created = createWithAlias("logs-1", "logs");

    assertThat(created.isOpen()).isFalse();
    assertThat(created.aliases()).containsOnlyKeys("logs");
  }

  @Test
  void andJoinsTheLineageThatOneOfThemStoodFor() {
    int old = open("logs-1");
    apply(rename(add(old, "logs")));
    apply(rename(new Alias.Remove(old, "logs")));

    CollectionEntry created = createWithAlias("logs-2", "logs");

    assertThat(created.lineage()).isEqualTo(named("logs-1").lineage());
    assertThat(created.isOpen()).isFalse();
    settle(created.lineage(), true);
    assertThat(named("logs-2").isOpen()).isTrue();
  }

  private CollectionEntry createWithAlias(String name, String alias) {
    var plain = (CollectionCommand.Create) creation(name, 1);
    var aliases = List.of(new Alias.Add(0, alias, "", null));
    apply(new CollectionCommand.Create(plain.spec(), plain.copysets(), 0, false, "", aliases));
    return named(name);
  }

  private List<AliasChange.Move> moves(Alias.Action... actions) {
    return new AliasChange(ledger.catalog(), List.of(actions), Long.MAX_VALUE).moves();
  }

  private static Alias.Action add(int collection, String alias) {
    return new Alias.Add(collection, alias, "", null);
  }

  private static CollectionCommand rename(Alias.Action... actions) {
    return new CollectionCommand.Rename(List.of(actions), false);
  }

  private int open(String name) {
    CollectionEntry created = create(name, 2);
    settle(created.lineage(), false);
    return created.id();
  }

  private CollectionCommand creation(String name, int shards) {
    return new CollectionCommand.Create(
        new CollectionSpec(name, shards, Mapping.DEFAULT),
        CollectionPlacer.place(shards, ledger.groups().copysets(), NODES, ALL_UP),
        0);
  }

  private CollectionEntry create(String name, int shards) {
    apply(creation(name, shards));
    return named(name);
  }

  private CollectionEntry named(String name) {
    return requireNonNull(ledger.catalog().named(name));
  }

  private void settle(int lineage, boolean anyTakedown) {
    apply(new CollectionCommand.Settle(lineage, ledger.catalog().revisionOf(lineage), anyTakedown));
  }

  private ShardOutcome apply(CollectionCommand command) {
    Ledger.Applied applied = ledger.apply(new Command.OnCollections(command));
    ledger = applied.ledger();
    return applied.outcome();
  }
}
