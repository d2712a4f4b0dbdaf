package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.control.placement.CollectionPlacer;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.Member;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Codec;

class RestorePlacementTest {
  private static final List<Member> NODES = dataNodes(3, 3);
  private static final String HERE = ClusterIds.textOf(1);
  private static final String THERE = ClusterIds.textOf(2);
  private static final LineageIdentity THEIR_DOCKETS = LineageIdentity.ofIndex(THERE, 4);
  private static final LineageIdentity THEIR_NEWS = LineageIdentity.ofIndex(THERE, 5);
  private static final LineageIdentity OF_FIRST_RELEASE =
      LineageIdentity.ofBackup("f1")
          .plus(LineageIdentity.ofSomeIndexOf(List.of(LineageIdentity.UNKNOWN_CLUSTER)));

  private Ledger ledger =
      Ledger.of(
          new Command.Found(
              1,
              new CollectionSpec("archive", 1, Mapping.DEFAULT),
              false,
              NODES,
              Layout.place(1, NODES, 1)));

  @Test
  void aBackupFindsItsLineageAfterAJoinAndEveryDeletion() {
    create("dockets", false);
    LineageIdentity backedUp = identityOf("dockets");
    join("archive", "dockets");
    delete("dockets", true);
    delete("archive", true);

    assertThat(restore("copy", descent(backedUp, "dockets"))).isEmpty();

    assertThat(named("copy").lineage()).isZero();
  }

  @Test
  void anotherClustersBackupJoinsItsCopiesButNoNamesakeAndClaimsNoName() {
    restore("first", descent(THEIR_DOCKETS, "archive"));
    restore("second", descent(THEIR_DOCKETS, "archive"));
    restore("third", descent(THEIR_NEWS, "news"));

    assertThat(named("second").lineage()).isEqualTo(named("first").id());
    assertThat(named("third").lineage()).isEqualTo(named("third").id());
    assertThat(ledger.catalog().formerNames()).isEmpty();
  }

  @Test
  void aNameWithAnotherLineagesTakedownsTakesNoBackupUnlessTheOperatorSaysSo() {
    restore("check", descent(THEIR_DOCKETS, "dockets"));
    delete("check", true);

    assertThat(restore("check", descent(THEIR_NEWS, "news"))).contains("--copy-of check");
    assertThat(ledger.restorationOf(named("check").id()).restore()).isNull();
    assertThat(restore("check", new BackupDescent(THEIR_NEWS, "news", "check", false))).isEmpty();
  }

  @Test
  void aScratchNameWithNoTakedownRelatesNoBackups() {
    restore("check", descent(THEIR_DOCKETS, "dockets"));
    delete("check", false);

    assertThat(restore("check", descent(THEIR_NEWS, "news"))).isEmpty();

    assertThat(identityOf("check").overlaps(THEIR_DOCKETS)).isFalse();
  }

  @Test
  void anIndexThatIsCreatedAgainContinuesItsLineage() {
    create("dockets", false);
    LineageIdentity backedUp = identityOf("dockets");
    delete("dockets", false);
    create("dockets", false);

    assertThat(restore("copy", descent(backedUp, "dockets"))).isEmpty();

    assertThat(named("copy").lineage()).isEqualTo(named("dockets").lineage());
  }

  @Test
  void aNameThatIsUsedAgainJoinsTheRestoredCopyOfItsIndex() {
    giveAlias(create("dockets", false), "filings", false);
    LineageIdentity backedUp = identityOf("dockets");
    delete("dockets", false);
    restore("copy", descent(backedUp, "dockets"));
    create("dockets", false);

    assertThat(named("dockets").lineage()).isEqualTo(named("copy").lineage());
    assertThat(ledger.catalog().formerNames())
        .isEqualTo(Map.of("filings", named("copy").lineage()));
  }

  @Test
  void soDoesOneThatWasNotFreeDuringTheRestore() {
    create("dockets", false);
    LineageIdentity backedUp = identityOf("dockets");
    delete("dockets", false);
    create("dockets", true);
    restore("copy", descent(backedUp, "dockets"));
    delete("dockets", false);
    create("dockets", false);

    assertThat(named("dockets").lineage()).isEqualTo(named("copy").lineage());
  }

  @Test
  void twoNamesOfAnEndedLineageComeBackInOne() {
    create("first", false);
    create("second", false);
    join("first", "second");
    delete("first", false);
    delete("second", false);
    create("first", false);
    create("second", false);

    assertThat(named("second").lineage()).isEqualTo(named("first").lineage());
  }

  @Test
  void aCopyGetsNoNameThatAnotherLineageHasHadSinceAndASeparateOneNone() {
    giveAlias(create("dockets", false), "filings", false);
    LineageIdentity backedUp = identityOf("dockets");
    delete("dockets", false);
    giveAlias(create("news", false), "filings", true);
    delete("news", false);

    restore("apart", new BackupDescent(backedUp, "dockets", "", true));
    assertThat(ledger.catalog().formerNames()).isEmpty();
    restore("copy", descent(backedUp, "dockets"));
    assertThat(ledger.catalog().formerNames()).containsOnlyKeys("dockets");
  }

  @ParameterizedTest
  @CsvSource({"opinions, false", "opinions-1, false", "opinions, true"})
  void soDoesOneThatTakesAnyOfItsNamesAsAnAlias(String alias, boolean separate) {
    giveAlias(create("opinions-1", false), "opinions", false);
    LineageIdentity backedUp = identityOf("opinions-1");
    delete("opinions-1", false);
    giveAlias(create("opinions-2", false), alias, separate);

    assertThat(restore("copy", descent(backedUp, "opinions-1"))).isEmpty();

    assertThat(named("copy").lineage() != named("opinions-2").lineage()).isEqualTo(separate);
  }

  @Test
  void aSeparateCopyStaysApartWhenItIsResumedAndFromTheNextRestore() {
    LineageIdentity backedUp = identityOf("archive");
    restore("apart", new BackupDescent(backedUp, "archive", "", true));

    assertThat(restore("apart", descent(backedUp, "archive"))).isEmpty();
    assertThat(restore("copy", descent(backedUp, "archive"))).isEmpty();

    assertThat(named("copy").lineage()).isZero();
    assertThat(named("apart").lineage()).isNotZero();
  }

  @Test
  void aSeparateCopyThatComesFirstStaysApartFromTheNextRestore() {
    create("dockets", false);
    LineageIdentity deleted = identityOf("dockets");
    delete("dockets", false);
    Ledger before = ledger;

    for (LineageIdentity backedUp : List.of(deleted, THEIR_DOCKETS, OF_FIRST_RELEASE)) {
      ledger = before;
      assertThat(restore("drill", new BackupDescent(backedUp, "dockets", "", true))).isEmpty();
      assertThat(restore("dockets", descent(backedUp, "dockets"))).isEmpty();

      assertThat(named("dockets").lineage()).isNotEqualTo(named("drill").lineage());
    }
  }

  @Test
  void aSeparateCopyIsRefusedANameThatWouldJoinItToAnother() {
    var apart = new BackupDescent(identityOf("archive"), "archive", "", true);
    restore("drill", descent(apart.identity(), "archive"));
    Ledger joined = ledger;

    delete("drill", true);
    assertThat(restore("drill", apart)).contains("cannot be separate");

    ledger = joined;
    delete("archive", true);
    Ledger withoutOriginal = ledger;
    assertThat(restore("archive", apart)).contains("cannot be separate");

    ledger = withoutOriginal;
    delete("drill", true);
    assertThat(restore("drill", apart)).contains("cannot be separate");
  }

  @Test
  void aSeparateCopyMayTakeItsOwnNameIfNoOtherIndexSharesIt() {
    var apart = new BackupDescent(identityOf("archive"), "archive", "", true);
    delete("archive", true);

    assertThat(restore("archive", apart)).isEmpty();
  }

  @Test
  void aJoinOfWhatItsCoordinatorDidNotCheckIsRejected() {
    create("copy", true);

    assertThat(bind("copy", descent(identityOf("archive"), "archive"), List.of(named("copy").id())))
        .isEqualTo(RestorePlacement.OUTDATED);
  }

  @Test
  void soIsACreationThatJoinsLineagesWhichHaveChangedSinceItsCheck() {
    giveAlias(create("dockets", false), "filings", false);
    delete("dockets", true);
    delete("archive", true);
    Map<Integer, Long> early = revisions();
    create("dockets", false);

    assertThat(createWithAlias("archive", "filings", early)).isEqualTo(CollectionCommand.OVERTAKEN);
    assertThat(createWithAlias("archive", "filings", revisions())).isEmpty();
    assertThat(named("dockets").lineage()).isZero();
  }

  @Test
  void aBackupThatNamesNoClusterIsInDoubtOnlyWhereItMayBeFrom() {
    Ledger founded = ledger;
    assertThat(restore("old", descent(OF_FIRST_RELEASE, "archive"))).isEmpty();

    ledger = founded;
    forgetIdentities();
    assertThat(restore("old", descent(OF_FIRST_RELEASE, "archive")))
        .contains("--copy-of archive", "--lineage separate");
    restore("old", new BackupDescent(OF_FIRST_RELEASE, "archive", "archive", false));
    assertThat(restore("again", descent(OF_FIRST_RELEASE, "archive"))).isEmpty();
    assertThat(named("again").lineage()).isZero();
  }

  @Test
  void aDoubtNamesTheCopyThatWasKeptSeparate() {
    forgetIdentities();
    restore("apart", new BackupDescent(OF_FIRST_RELEASE, "dockets", "", true));

    assertThat(restore("again", descent(OF_FIRST_RELEASE, "dockets")))
        .contains("[apart] before", "--lineage separate", "--copy-of apart or --copy-of archive");
  }

  @Test
  void anIndexThatAnEarlierReleaseDeletedIsKnownOnlyIfItBeganItsLineage() {
    int second = create("second", false);
    join("archive", "second");
    delete("second", true);
    delete("archive", true);
    forgetIdentities();

    assertThat(restore("a", descent(LineageIdentity.ofIndex(HERE, second), "second")))
        .contains("--copy-of second");
    assertThat(restore("b", descent(LineageIdentity.ofIndex(HERE, 0), "archive"))).isEmpty();
    assertThat(named("b").lineage()).isZero();
  }

  @Test
  void anEarlierReleasesCopyOfSomeIndexOfTheBackupsClusterRaisesADoubt() {
    apply(new Command.BeginRestore("e0", 1, List.of(THERE), 0, true, create("earlier", true)));

    assertThat(restore("copy", descent(THEIR_NEWS, "news"))).contains("--copy-of earlier");
  }

  @Test
  void theRecordStopsGrowingAndStillKnowsTheFirstBackup() {
    LineageIdentity first = identityOf("archive");
    for (int round = 0; round < LineageIdentities.MAX_ENDED_WEIGHT; round++) {
      create("scratch" + round, false);
      delete("scratch" + round, false);
    }
    for (int round = 0; round < LineageIdentity.MAX_MARKS + 10; round++) {
      delete("archive", true);
      create("archive", false);
    }

    assertThat(identityOf("archive").marks()).hasSize(LineageIdentity.MAX_MARKS);
    assertThat(identityOf("archive").overlaps(first)).isTrue();
    var codec = Codec.of(CollectionCatalog.class);
    int oncePurged = codec.encode(ledger.catalog().withRemains(List.of())).length;
    assertThat(oncePurged).isLessThan(70_000);
    assertThat(codec.encode(ledger.catalog()).length - oncePurged).isLessThan(100_000);
  }

  private static BackupDescent descent(LineageIdentity identity, String collection) {
    return new BackupDescent(identity, collection, "", false);
  }

  /** Leaves the catalog as an earlier release would have. */
  @Test
  void aBackupsMarksAreNotCoveredUntilItsTakedownsAreInPlaceEvenIfItsIndexIsDeleted() {
    var descent = new BackupDescent(THEIR_DOCKETS, "dockets", "archive", false);
    assertThat(restore("dead", descent)).isEmpty();
    assertThat(identityOf("archive").overlaps(THEIR_DOCKETS)).isTrue();
    assertThat(identityOf("archive").covered().overlaps(THEIR_DOCKETS)).isFalse();
    delete("dead", true);
    assertThat(identityOf("archive").covered().overlaps(THEIR_DOCKETS)).isFalse();

    assertThat(restore("whole", descent)).isEmpty();
    var inPlace = new Command.BeginRestore("b1", 1, List.of(), 0, true, named("whole").id());
    assertThat(apply(new Command.PlaceRestore(inPlace, descent, List.of()))).isEmpty();

    assertThat(identityOf("archive").covered().overlaps(THEIR_DOCKETS)).isTrue();
  }

  private void forgetIdentities() {
    ledger =
        ledger.with(
            ledger.shards(), ledger.catalog().with(Map.of(), List.of()), ledger.laterRestores());
  }

  /** Gives the refusal, or empty text. */
  private String restore(String name, BackupDescent descent) {
    if (ledger.catalog().named(name) == null) {
      create(name, true);
    }
    return bind(
        name, descent, ledger.catalog().entries().stream().map(CollectionEntry::id).toList());
  }

  private String bind(String name, BackupDescent descent, List<Integer> checked) {
    var begin = new Command.BeginRestore("b1", 1, List.of(), 0, false, named(name).id());
    return apply(new Command.PlaceRestore(begin, descent, checked));
  }

  private int create(String name, boolean restoring) {
    var up = NODES.stream().map(Member::id).collect(Collectors.toSet());
    change(
        new CollectionCommand.Create(
            new CollectionSpec(name, 1, Mapping.DEFAULT),
            CollectionPlacer.place(1, ledger.groups().copysets(), NODES, up),
            0,
            restoring,
            "",
            List.of()),
        true);
    return named(name).id();
  }

  private Map<Integer, Long> revisions() {
    return ledger.catalog().revisionsOf(NameHomes.idsOf(ledger.catalog().entries()));
  }

  private String createWithAlias(String name, String alias, Map<Integer, Long> seen) {
    return apply(
        new Command.OnCollections(
            new CollectionCommand.Create(
                new CollectionSpec(name, 1, Mapping.DEFAULT),
                Layout.place(1, NODES, 1),
                0,
                false,
                "",
                List.of(new Alias.Add(0, alias, "", null)),
                seen,
                List.of())));
  }

  private void giveAlias(int id, String alias, boolean separate) {
    change(
        new CollectionCommand.Rename(List.of(new Alias.Add(id, alias, "", null)), separate), true);
  }

  private void join(String one, String other) {
    change(new CollectionCommand.Join(List.of(named(one).id(), named(other).id())), true);
  }

  private void delete(String name, boolean anyTakedown) {
    change(CollectionCommand.Rename.deleting(List.of(named(name).id())), anyTakedown);
  }

  private void change(CollectionCommand command, boolean anyTakedown) {
    assertThat(apply(new Command.OnCollections(command))).isEmpty();
    while (!ledger.catalog().unsettled().isEmpty()) {
      int lineage = ledger.catalog().unsettled().getFirst();
      apply(
          new Command.OnCollections(
              new CollectionCommand.Settle(
                  lineage, ledger.catalog().revisionOf(lineage), anyTakedown)));
    }
  }

  private String apply(Command command) {
    Ledger.Applied applied = ledger.apply(command);
    ledger = applied.ledger();
    return applied.outcome() instanceof ShardOutcome.Rejected(String why) ? why : "";
  }

  private LineageIdentity identityOf(String name) {
    return LineageIdentities.in(ledger).of(named(name).lineage());
  }

  private CollectionEntry named(String name) {
    return requireNonNull(ledger.catalog().named(name));
  }
}
