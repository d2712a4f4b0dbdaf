package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.ShardMap.Copyset;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Mapping;

/**
 * Commands at the documented limits. No mark is committed while one is applied, so each is held to
 * a time of CPU that is several times what it needs, and far below that of a quadratic walk.
 */
class CommandCostTest {
  private static final Duration MOST = Duration.ofSeconds(3);
  private static final List<Member> NODES = dataNodes(3, 3);
  private static final List<Copyset> PLACE = Layout.place(1, NODES, 1);
  private static final int ALIASES = Alias.MAX_ALIASES;
  private static final int LAST = CollectionCatalog.MAX_COLLECTIONS - 1;

  /** Its indices have the ids from 0 to {@link #LAST}. */
  private static final Ledger FULL = withAllIndices();

  private Ledger ledger = FULL;

  @Test
  void allTheAliasesComeToOneIndexMoveToItsCopyAndGoWithThat() {
    rename(each(ALIASES, i -> add(1, "a" + i)));
    copy(List.of(1), 2);
    apply(AdvanceCopy.of(ledger.catalog().copies().edge(1, 2), AdvanceCopy.Step.FOLLOW));
    var swap = new ArrayList<>(each(ALIASES, i -> new Alias.Remove(1, "a" + i)));
    swap.addAll(each(ALIASES, i -> add(2, "a" + i)));
    apply(new Rename(swap, true, false, ledger.catalog().copies().edges()));
    rename(List.of(new Alias.RemoveIndex(2)));
  }

  @Test
  void aNewIndexComesWithAllTheAliases() {
    rename(List.of(new Alias.RemoveIndex(LAST)));
    List<Alias.Add> aliases = IntStream.range(0, ALIASES).mapToObj(i -> add(0, "a" + i)).toList();
    apply(new CollectionCommand.Create(spec("new"), PLACE, 0, false, "", aliases));
  }

  @Test
  void eachIndexHasAliasesOfItsOwnAndThenAllGo() {
    rename(each(ALIASES, i -> add(i % (LAST + 1), "a" + i)));
    apply(new CollectionCommand.Shut(IntStream.rangeClosed(0, LAST).boxed().toList(), true));
    rename(each(LAST, Alias.RemoveIndex::new));
  }

  @Test
  void aliasesOfEveryIndexLoseSomeAndRollOver() {
    rename(each(5 * LAST, i -> add(i % LAST, "a" + i / LAST)));
    rename(each(300, i -> new Alias.Remove(i, "a0")));
    rename(each(200, Alias.RemoveIndex::new));
    rename(each(5, i -> new Alias.Add(LAST, "a" + i, "", true)));
  }

  @Test
  void anAliasGoesFromHalfTheIndicesToTheOthers() {
    rename(each(500, i -> add(i, "a")));
    var move = new ArrayList<>(each(500, i -> new Alias.Remove(i, "a")));
    move.addAll(each(500, i -> add(500 + i, "a")));
    rename(move);
  }

  @Test
  void allIndicesAreCopiedIntoOneWhichTakesTheirAlias() {
    rename(each(LAST, i -> add(i, "a")));
    copy(IntStream.range(0, LAST).boxed().toList(), LAST);
    var swap = new ArrayList<>(each(LAST, i -> new Alias.Remove(i, "a")));
    swap.add(add(LAST, "a"));
    apply(new Rename(swap, true, true, List.of()));
  }

  @Test
  void allIndicesAreJoined() {
    apply(new CollectionCommand.Join(IntStream.rangeClosed(0, LAST).boxed().toList()));
    apply(new CollectionCommand.Settle(0, ledger.catalog().revisionOf(0), false));
  }

  private void copy(List<Integer> sources, int target) {
    var run = new Copy.Run(1, Copy.Run.EVERYTHING);
    apply(
        new BeginCopy(
            sources, target, run, false, BeginCopy.Content.NOTHING, true, Map.of(), false));
    apply(new AdvanceCopy(sources.getFirst(), target, AdvanceCopy.Step.FINISH, run.token()));
  }

  private void rename(List<Alias.Action> actions) {
    apply(new Rename(actions, true));
  }

  private void apply(CollectionCommand command) {
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Ledger.Applied applied = ledger.apply(new Command.OnCollections(command));
    var took =
        Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began);
    ledger = applied.ledger();

    assertThat(applied.outcome()).isInstanceOf(ShardOutcome.Changed.class);
    assertThat(took).isLessThan(MOST);
  }

  private static List<Alias.Action> each(int count, IntFunction<Alias.Action> action) {
    return IntStream.range(0, count).mapToObj(action).toList();
  }

  private static Alias.Add add(int collection, String alias) {
    return new Alias.Add(collection, alias, "", null);
  }

  private static CollectionSpec spec(String name) {
    return new CollectionSpec(name, 1, Mapping.DEFAULT);
  }

  private static Ledger withAllIndices() {
    Ledger ledger = Ledger.of(new Command.Found(1, spec("i0"), false, NODES, PLACE));
    for (int id = 1; id <= LAST; id++) {
      var create = new CollectionCommand.Create(spec("i" + id), PLACE, 0);
      ledger = ledger.apply(new Command.OnCollections(create)).ledger();
      var settle = new CollectionCommand.Settle(id, ledger.catalog().revisionOf(id), false);
      ledger = ledger.apply(new Command.OnCollections(settle)).ledger();
    }
    assertThat(ledger.catalog().entries()).allMatch(CollectionEntry::isOpen).hasSize(LAST + 1);
    return ledger;
  }
}
