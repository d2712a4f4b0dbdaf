package quillstone.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.carrying;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.model.document.Action;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;

class StalledWriteTest {
  private static final Copy.Run RUN = new Copy.Run(1, Copy.Run.EVERYTHING);

  private final Script script = new Script();

  /** It would come after the documents had been checked for that name. */
  @ParameterizedTest(name = "a watch on {0}")
  @CsvSource({"sealed, false", "other, true"})
  void aPutIsNotSentAgainOnceAFieldAliasIsAboutToTakeOneOfItsNames(String name, boolean written) {
    CollectionService collections = script.cluster.node(Y).front().collections();
    Write put = new Write(Action.PUT, script.put(0).id(), 0, "{\"sealed\": true}".getBytes(UTF_8));
    var stall = script.fabric.drop(carrying(put));
    var outcome = script.begin(X, put);
    script.world.runFor(100 * MILLIS);

    var _ =
        script.world.await(
            collections.remap(
                0, it -> it.with(it.rules().watching(Map.of(name, 1L))), 5 * SECONDS));
    script.world.runFor(300 * MILLIS);
    stall.lift();

    assertThat(script.world.await(outcome))
        .isInstanceOf(written ? Outcome.Written.class : Outcome.Unknown.class);
  }

  /** It would come after the documents had been indexed again, and lack the field. */
  @ParameterizedTest(name = "the new field {0}")
  @CsvSource({"sealed, false", "other, true"})
  void aPutIsNotSentAgainOnceOneOfItsStoredValuesIsMapped(String name, boolean written) {
    CollectionService collections = script.cluster.node(Y).front().collections();
    Write put = new Write(Action.PUT, script.put(0).id(), 0, "{\"sealed\": true}".getBytes(UTF_8));
    var stall = script.fabric.drop(carrying(put));
    var outcome = script.begin(X, put);
    script.world.runFor(100 * MILLIS);

    var _ = script.world.await(collections.remap(0, it -> withField(it, name), 5 * SECONDS));
    script.world.runFor(300 * MILLIS);
    stall.lift();

    assertThat(script.world.await(outcome))
        .isInstanceOf(written ? Outcome.Written.class : Outcome.Unknown.class);
  }

  private static Mapping withField(Mapping old, String name) {
    var fields = new ArrayList<>(old.fields());
    fields.add(Mapping.Field.of(name, Mapping.Type.KEYWORD));
    return new Mapping(
        fields, old.k1(), old.b(), List.of(), false, List.of(), "", List.of(name), null);
  }

  /** It would come after the catch-up had heard the replicas, and found that they lack it. */
  @Test
  void aCopyIsNotSentAgainOnceACatchUpHasBegun() {
    CollectionService collections = script.cluster.node(Y).front().collections();
    int copy = createCopy(collections);
    give(collections, beginning(copy));
    give(collections, new AdvanceCopy(0, copy, AdvanceCopy.Step.FINISH, RUN.token()));
    script.world.runFor(SECONDS);
    Write put = script.put(7).onCondition(new Condition.Copies(Version.NONE.writeId(), 0));
    var stall = script.fabric.drop(carrying(put));
    var outcome =
        script
            .cluster
            .node(X)
            .front()
            .own()
            .apply(collections.catalog().ownerOf(copy))
            .write(List.of(put), 2 * SECONDS);
    script.world.runFor(100 * MILLIS);

    Copy edge = requireNonNull(collections.catalog().copies().edge(0, copy));
    give(collections, AdvanceCopy.of(edge, AdvanceCopy.Step.CHECK));
    script.world.runFor(300 * MILLIS);
    stall.lift();

    assertThat(script.world.await(outcome)).hasOnlyElementsOfType(Outcome.Unknown.class);
  }

  private int createCopy(CollectionService collections) {
    var terms = new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);
    var spec = new CollectionSpec("copy", 1, Mapping.DEFAULT);
    assertThat(script.world.await(collections.create(spec, CollectionAdmin.Purpose.PLAIN, terms)))
        .isTrue();
    return requireNonNull(collections.catalog().named("copy")).id();
  }

  private static BeginCopy beginning(int copy) {
    return new BeginCopy(
        List.of(0), copy, RUN, false, BeginCopy.Content.NOTHING, true, Map.of(), false);
  }

  private void give(CollectionService collections, CollectionCommand command) {
    var _ = script.world.await(collections.give(command, Requester.INSIDE));
  }

  /** Its coordinator may die once it is stored, so only its stamp can lead a catch-up to it. */
  @ParameterizedTest(name = "external version {0}")
  @ValueSource(longs = {0, 7})
  void aWriteThatLandsAfterAReindexHasBegunIsStampedAsLater(long external) {
    CollectionService collections = script.cluster.node(Y).front().collections();
    int copy = createCopy(collections);
    Write put = script.put(external);
    var stall = script.fabric.drop(carrying(put));
    var outcome = script.begin(X, put);
    script.world.runFor(100 * MILLIS);

    give(collections, beginning(copy));
    script.world.runFor(300 * MILLIS);
    stall.lift();

    var stored = (Outcome.Written) script.world.await(outcome);
    assertThat(stored.head().version().latestStamp().view())
        .isGreaterThanOrEqualTo(
            requireNonNull(collections.catalog().copies().edge(0, copy)).since());
  }
}
