package quillstone.control.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.schema.Alias;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Mapping;

class RestoredCopiesTest {
  private static final List<Member> NODES = dataNodes(3, 3);
  private static final String HERE = ClusterIds.textOf(1);
  private static final BackupStanding SILENT =
      new BackupStanding(ClusterIds.textOf(2), 4, null, List.of(), List.of());

  private Ledger ledger = found(FeatureVersion.LATEST);

  @Test
  void anEarlierReleasesBackupGetsItsFirstAliasOnlyOnTheOperatorsWord() {
    assertThat(restore("copy", SILENT)).isEmpty();

    assertThat(rename(false, add("copy", "first"))).contains("earlier release", "catch_up=false");
    assertThat(rename(true, add("copy", "first"))).isEmpty();
    assertThat(rename(false, add("copy", "second"))).isEmpty();
  }

  @Test
  void thatWordDoesNotLetItReplaceAnotherIndexOfItsCluster() {
    restore("retired", SILENT);
    restore("current", new BackupStanding(SILENT.cluster(), 5, null, List.of(), List.of()));
    rename(true, add("retired", "previous"), add("current", "name"));

    assertThat(move("current", "retired")).contains("may have been retired");
  }

  @Test
  void itNeedsNoWordToReplaceItsOwnIndex() {
    rename(false, add("live", "name"));
    restore("copy", new BackupStanding(HERE, 0, null, List.of(), List.of()));

    assertThat(move("live", "copy")).isEmpty();
  }

  @Test
  void aBackupThatMayLagFillsNoIndexWhichHasOrHadAnotherAlias() {
    var lagging = new BackupStanding(SILENT.cluster(), 4, true, List.of("preview"), List.of());
    create("prepared");
    rename(false, add("prepared", "name"));
    assertThat(restore("prepared", lagging)).contains("[name]");
    assertThat(restore("prepared", SILENT)).contains("[name]");
    rename(false, new Alias.Remove(entry("prepared").id(), "name"));
    assertThat(restore("prepared", lagging)).contains("[name]");

    create("other");
    rename(false, add("other", "preview"));
    assertThat(restore("other", lagging)).isEmpty();
  }

  @Test
  void aNameGoesBackAcrossARestoreOnlyOnTheOperatorsWord() {
    replaceByItsBackup();
    assertThat(move("copy", "live")).contains("would go back from [copy] to [live]");

    assertThat(rename(false, new Alias.Remove(entry("copy").id(), "name"))).isEmpty();
    assertThat(rename(false, add("live", "name"))).contains("would go back");
    assertThat(rename(false, add("copy", "name"), add("live", "previous"))).isEmpty();

    assertThat(rename(true, new Alias.Remove(entry("copy").id(), "name"), add("live", "name")))
        .isEmpty();
    assertThat(rename(false, add("live", "name"))).isEmpty();
    assertThat(move("live", "copy")).contains("would go back");
  }

  @Test
  void norDoesItGoBackAcrossTwo() {
    replaceByItsBackup();
    restore("third", current(HERE, entry("copy").id()));
    change(new CollectionCommand.Join(NameHomes.idsOf(ledger.catalog().entries())));
    change(new CollectionCommand.Settle(0, ledger.catalog().revisionOf(0), false));

    assertThat(move("copy", "third")).isEmpty();
    assertThat(move("third", "live")).contains("would go back");
  }

  @Test
  void aJoinThatWasCheckedBeforeARestoreBeganIsNotMade() {
    create("prepared");
    List<Integer> ids = List.of(0, entry("prepared").id());
    var join = new CollectionCommand.JoinAsSeen(ids, ledger.catalog().revisionsOf(ids));
    change(new CollectionCommand.BeginJoin(1, ids.stream().map(List::of).toList()));
    assertThat(restore("prepared", current(SILENT.cluster(), 4))).isEmpty();

    assertThat(change(join)).isEqualTo(CollectionCommand.OVERTAKEN);
  }

  @Test
  void theCopyOfABackupThatNamesNoIndexRemembersItsRestore() {
    restore("copy", null);
    create("next");
    var copying =
        new CollectionCommand.BeginCopy(
            List.of(entry("copy").id()),
            entry("next").id(),
            new Copy.Run(1, Copy.Run.EVERYTHING),
            false,
            CollectionCommand.BeginCopy.Content.NOTHING,
            true,
            Map.of(),
            false);
    var standings = new TreeMap<>(ledger.catalog().standings());
    new RestoredCopies(LineageIdentities.in(ledger)).passOn(copying, standings);

    assertThat(standings).containsKey(entry("next").id());
    assertThat(rename(false, add("copy", "name"))).isEmpty();
  }

  @Test
  void aNameGoesBackFreelyBetweenTwoBackupsOfDifferentIndices() {
    restore("blue", current(SILENT.cluster(), 4));
    restore("green", current(SILENT.cluster(), 5));
    rename(false, add("blue", "name"));

    assertThat(move("blue", "green") + move("green", "blue")).isEmpty();
  }

  @Test
  void ofAnIndexAndItsRestoredCopyTheOneWithoutTheNameLagsForIt() {
    rename(false, add("live", "name"));
    restore("drill", current(HERE, 0));
    assertThat(rivalsOf("drill")).containsExactly("name");
    assertThat(rivalsOf("live")).isEmpty();

    move("live", "drill");
    assertThat(rivalsOf("drill")).isEmpty();
    assertThat(rivalsOf("live")).containsExactly("name");
  }

  @Test
  void soDoesADrillsCopyInAnotherCluster() {
    restore("drill", new BackupStanding(SILENT.cluster(), 4, false, List.of("name"), List.of()));

    assertThat(rivalsOf("drill")).containsExactly("name");
  }

  @Test
  void butNotOneThatHasTakenTheOriginalsPlaceThere() {
    var names = List.of("own", "name");
    restore("own", new BackupStanding(SILENT.cluster(), 4, false, names, List.of()));
    assertThat(rivalsOf("own")).containsExactly("name");

    rename(false, add("own", "name"));
    assertThat(rivalsOf("own")).isEmpty();
    rename(false, new Alias.Remove(entry("own").id(), "name"));
    assertThat(rivalsOf("own")).isEmpty();
  }

  @Test
  void theBackupOfSuchADrillTakesTheRealAliasOnlyOnTheOperatorsWord() {
    restore("drill", new BackupStanding(SILENT.cluster(), 4, false, List.of("name"), List.of()));
    var lag = new BackupLag(LineageIdentities.in(ledger));
    CollectionEntry drill = entry("drill");
    var backup =
        new BackupStanding(
            SILENT.cluster(), drill.id(), lag.lags(drill), lag.namesOf(drill), lag.rivalsOf(drill));
    ledger = found(FeatureVersion.LATEST);
    rename(false, add("live", "name"));
    restore("copy", backup);

    assertThat(move("live", "copy")).contains("may lack writes that [name]", "catch_up=false");
  }

  @Test
  void theLogOfFeatureVersion6ReplaysAsItRan() {
    ledger = found(FeatureVersion.SUCCESSION);
    replaceByItsBackup();
    create("prepared");
    rename(false, add("prepared", "other"));

    assertThat(move("copy", "live")).isEmpty();
    assertThat(restore("prepared", SILENT)).isEmpty();
    assertThat(restore("silent", SILENT) + rename(false, add("silent", "first"))).isEmpty();
  }

  private static Ledger found(int version) {
    List<Member> nodes =
        NODES.stream()
            .map(m -> new Member(m.id(), m.rack(), m.roles(), m.address(), m.http(), version))
            .toList();
    var spec = new CollectionSpec("live", 1, Mapping.DEFAULT);
    return Ledger.of(new Command.Found(1, spec, false, nodes, Layout.place(1, NODES, 1)));
  }

  private void replaceByItsBackup() {
    rename(false, add("live", "name"));
    assertThat(restore("copy", current(HERE, 0)) + move("live", "copy")).isEmpty();
  }

  private static BackupStanding current(String cluster, int index) {
    return new BackupStanding(cluster, index, false, List.of(), List.of());
  }

  private List<String> rivalsOf(String name) {
    return new BackupLag(LineageIdentities.in(ledger)).rivalsOf(entry(name));
  }

  /** Gives the refusal, or empty text, as the next ones do. */
  private String restore(String name, @Nullable BackupStanding standing) {
    if (ledger.catalog().named(name) == null) {
      create(name);
    }
    var begin = new Command.BeginRestore(name, 1, List.of(), 0, false, entry(name).id());
    var descent = new BackupDescent(LineageIdentity.NONE, name, List.of(), true, standing);
    return apply(new Command.PlaceRestore(begin, descent, List.of()));
  }

  private String move(String from, String to) {
    return rename(false, new Alias.Remove(entry(from).id(), "name"), add(to, "name"));
  }

  private String rename(boolean forced, Alias.Action... actions) {
    return change(new CollectionCommand.Rename(List.of(actions), true, forced, List.of()));
  }

  private String change(CollectionCommand command) {
    return apply(new Command.OnCollections(command));
  }

  private String apply(Command command) {
    Ledger.Applied applied = ledger.apply(command);
    ledger = applied.ledger();
    return applied.outcome() instanceof ShardOutcome.Rejected(String why) ? why : "";
  }

  private Alias.Add add(String index, String alias) {
    return new Alias.Add(entry(index).id(), alias, "", null);
  }

  private void create(String name) {
    var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
    change(new CollectionCommand.Create(spec, Layout.place(1, NODES, 1), 0, true, "", List.of()));
    int lineage = entry(name).lineage();
    change(new CollectionCommand.Settle(lineage, ledger.catalog().revisionOf(lineage), false));
  }

  private CollectionEntry entry(String name) {
    return requireNonNull(ledger.catalog().named(name));
  }
}
