package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.KnownBug;

/** A join has more takedowns to copy than fit between two changes, or into one request. */
class LongJoinTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);
  private static final List<String> IDS = IntStream.range(0, 6000).mapToObj(i -> "t" + i).toList();

  private final Script script = new Script(Shape.withDefaults(3, 1));
  private final CollectionService service = script.cluster.node(X).front().collections();

  @BeforeEach
  void takeDownMany() {
    for (String name : List.of("old", "new")) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      script.world.await(service.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    List<Write> takedowns = IDS.stream().map(id -> Filing.takedown(id, 1)).toList();
    assertThat(script.world.await(service.documentsOf(entry("old")).write(takedowns, 9 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    script.fabric.setLatency(_ -> 10 * MILLIS);
  }

  @Test
  void itIsSettledThoughItsIndexKeepsChanging() {
    var _ = service.join(ids(), TERMS);
    script.await(() -> !service.catalog().unsettled().isEmpty());
    int changes = 0;
    for (; changes < 50 && !service.catalog().unsettled().isEmpty(); changes++) {
      script.world.await(service.give(new CollectionCommand.Shut(ids(), false), Requester.INSIDE));
      script.world.runFor(300 * MILLIS);
    }

    assertThat(changes).as("it outlasted some changes, and ended").isBetween(2, 49);
    var own = script.cluster.node(X).front().own().apply(entry("new"));
    assertThat(script.world.await(own.getWithoutSources(IDS, 9 * SECONDS)))
        .allMatch(read -> ((Outcome.Found) read).change().version().takenDown());
  }

  @Test
  void anAliasMovesThoughItsJoinTakesLongerThanItsTimeout() {
    Alias.Action served = new Alias.Add(entry("old").id(), "live", "", null);
    script.world.await(service.changeAliases(List.of(served), false, TERMS));
    List<Alias.Action> move =
        List.of(
            new Alias.Remove(entry("old").id(), "live"),
            new Alias.Add(entry("new").id(), "live", "", null));
    var brief = new CollectionAdmin.Terms(400 * MILLIS, Requester.INSIDE);

    var moved = service.changeAliases(move, false, brief);
    script.world.runFor(2 * brief.timeoutNanos());

    assertThat(moved).isNotDone();
    assertThat(script.world.await(moved)).isTrue();
    assertThat(service.catalog().withAlias("live")).containsExactly(entry("new"));
  }

  @Test
  void anAliasMovesThoughItsIndexKeepsChanging() {
    Alias.Action served = new Alias.Add(entry("old").id(), "live", "", null);
    script.world.await(service.changeAliases(List.of(served), false, TERMS));
    var own = List.of(new Write(Action.PUT, "own", 0, Filing.source(1, 1)));
    script.world.await(service.documentsOf(entry("new")).write(own, 9 * SECONDS));
    List<Alias.Action> move =
        List.of(
            new Alias.Remove(entry("old").id(), "live"),
            new Alias.Add(entry("new").id(), "live", "", null));

    var moved = service.changeAliases(move, false, TERMS);
    for (int changes = 0; changes < 300 && !moved.isDone(); changes++) {
      script.world.await(service.give(new CollectionCommand.Shut(ids(), false), Requester.INSIDE));
      script.world.runFor(100 * MILLIS);
    }

    assertThat(moved).isCompletedWithValue(true);
  }

  @Test
  @KnownBug("a-long-join-never-ends-while-its-index-changes")
  void andThoughItsOtherAliasesDo() {
    int old = entry("old").id();
    script.world.await(
        service.changeAliases(List.of(new Alias.Add(old, "live", "", null)), false, TERMS));
    var own = List.of(new Write(Action.PUT, "own", 0, Filing.source(1, 1)));
    script.world.await(service.documentsOf(entry("new")).write(own, 9 * SECONDS));
    List<Alias.Action> move =
        List.of(new Alias.Remove(old, "live"), new Alias.Add(entry("new").id(), "live", "", null));

    var moved = service.changeAliases(move, false, TERMS);
    for (int changes = 0; changes < 300 && !moved.isDone(); changes++) {
      var _ =
          service.changeAliases(List.of(new Alias.Add(old, "a" + changes, "", null)), false, TERMS);
      script.world.runFor(100 * MILLIS);
    }

    assertThat(moved).isCompletedWithValue(true);
  }

  @Test
  void anExplicitJoinIsAnsweredAtItsTimeoutSinceItFinishesByItself() {
    var brief = new CollectionAdmin.Terms(400 * MILLIS, Requester.INSIDE);

    assertThat(script.world.await(service.join(ids(), brief))).isFalse();
    script.await(() -> service.catalog().unsettled().isEmpty());
  }

  private List<Integer> ids() {
    return List.of(entry("old").id(), entry("new").id());
  }

  private CollectionEntry entry(String name) {
    return service.catalog().named(name);
  }
}
