package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.K;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.state.CollectionCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionEntry;
import quillstone.records.legacy.HeldIds;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.simulation.fault.MessageKind;
import quillstone.simulation.oracle.Filing;
import quillstone.testkit.world.Fabric;

/**
 * A restore's takedown removes no document of a relative, unless the operator has given that up.
 */
@ParameterizedClass(name = "under a reused name: {0}")
@ValueSource(booleans = {false, true})
class RestoredTakedownsTest {
  private static final List<String> LIST = List.of(ID);

  private final RestoreScript restore;
  private final Script script;

  RestoredTakedownsTest(boolean reusesName) {
    restore = new RestoreScript(reusesName);
    script = restore.script;
  }

  @Test
  void nothingVouchesForAPutBetweenTheCheckAndTheJoin() {
    Fabric.Rule noJoin = drop("JoinAsSeen");
    CompletableFuture<Boolean> restored = restore.restore(1, LIST, "");
    script.world.runFor(2 * SECONDS);

    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Unknown.class);
    assertThat(script.world.await(restore.documentsOf("real").get(LIST, SECONDS)))
        .hasOnlyElementsOfType(Outcome.Refused.class);
    assertThat(restore.put("real", "another")).isInstanceOf(Outcome.Written.class);
    noJoin.lift();
    assertThat(script.world.await(restored)).isTrue();
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.TAKEDOWN);
    assertThat(restore.actionIn("copy", ID)).isEqualTo(Action.TAKEDOWN);
    expectNothingLeft();
  }

  @Test
  void aPutWhoseAnswerOutlastsTheJoinIsNotAcknowledged() {
    Fabric.Rule noJoin = drop("JoinAsSeen");
    CompletableFuture<Boolean> restored = restore.restore(1, LIST, "");
    script.world.runFor(2 * SECONDS);
    Fabric.Rule noReplies = script.fabric.hold(Script.any(Reply.Stored.class).and(Script.to(X)));
    CompletableFuture<List<Outcome>> put =
        restore.documentsOf("real").write(List.of(script.put()), 9 * SECONDS);
    script.world.runFor(SECONDS / 10);
    noJoin.lift();
    script.world.await(restored);
    noReplies.lift();

    assertThat(script.world.await(put).getFirst()).isNotInstanceOf(Outcome.Written.class);
  }

  @Test
  void aPutJustBeforeTheJoinHasItRefusedAndGivingUpLeavesNothing() {
    stage();
    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Written.class);

    expectRefusal(restore.bind(1, true, ""), "--copy-of real");
    restore.delete("copy");
    expectNothingLeft();
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
    restore.create("copy", true);
    assertThat(script.world.await(restore.restore(1, List.of("another"), ""))).isTrue();
  }

  @Test
  void aCoordinatorThatWasCutOffJoinsNothingOnceItsJoinHasLapsed() {
    Fabric.Rule noJoin = drop("JoinAsSeen");
    CompletableFuture<Boolean> restored = restore.restore(1, LIST, "");
    script.world.runFor(2 * SECONDS);
    Fabric.Rule noNews = script.fabric.drop(Script.sentBy(Y).and(Script.to(K)));
    script.world.runFor(15 * SECONDS);
    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Written.class);
    noNews.lift();
    noJoin.lift();
    script.await(restored::isDone);
    script.world.runFor(10 * SECONDS);

    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
  }

  @ParameterizedTest(name = "to an index that is created later: {0}")
  @ValueSource(booleans = {false, true})
  void aTakedownThatAnAbsentReplicaAloneHasRemovesNoLaterPut(boolean createdLater) {
    if (createdLater) {
      restore.delete("real");
    }
    script.world.await(restore.bind(1, false, ""));
    NodeId holder = restore.holders().getFirst();
    Fabric.Rule noCopies = script.fabric.drop(Script.any(Request.Fetch.class));
    Fabric.Rule noStores =
        script.fabric.drop(Script.any(Request.Store.class).and(Script.to(holder).negate()));
    var _ = restore.write(1, LIST);
    script.world.runFor(2 * SECONDS);
    script.crash(Y);
    script.crash(holder);
    noCopies.lift();
    noStores.lift();
    script.world.runFor(20 * SECONDS);
    if (createdLater) {
      restore.create("real", false);
    }
    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Written.class);
    script.cluster.start(holder);
    script.world.runFor(20 * SECONDS);

    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
  }

  @Test
  void theWordOnOneLineageCoversNoOtherWhenTheRestoreIsResumed() {
    restore.put("other", ID);
    script.world.await(restore.bind(1, false, "other"));
    restore.put("real", ID);

    expectRefusal(restore.restore(1, LIST, "other"), "--copy-of real");
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
    assertThat(restore.actionIn("other", ID)).isEqualTo(Action.PUT);
    expectRefusal(restore.restore(1, LIST, "real"), "--copy-of other");
    assertThat(script.world.await(restore.restore(1, LIST, "other", "real"))).isTrue();
    assertThat(restore.actionIn("other", ID)).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void theWordOnOneIndexCoversNoOtherWhenTheRestoreIsBegunAgain() {
    script.world.await(restore.bind(1, false, "other"));
    restore.put("real", ID);
    restore.delete("copy");
    restore.create("copy", true);

    expectRefusal(restore.restore(1, LIST, "other"), "--copy-of real");
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
  }

  @Test
  void theWordOnOneIndexCoversNoOtherOfItsLineage() {
    restore.put("real", ID);
    List<Integer> both = List.of(restore.entry("real").id(), restore.entry("other").id());
    script.world.await(restore.service(Y).join(both, RestoreScript.TERMS));

    expectRefusal(restore.restore(1, LIST, "other"), "--copy-of real");
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
  }

  @Test
  void aLaterListIsCheckedEvenOnceTheFirstIsInPlace() {
    script.world.await(restore.restore(1, List.of("another"), ""));
    restore.put("real", ID);

    expectRefusal(restore.write(1, LIST), "quillstone takedown");
    expectRefusal(restore.restore(2, List.of("another", ID), ""), "--copy-of real");
    assertThat(script.world.await(restore.restore(3, List.of("another", "third"), ""))).isTrue();
    assertThat(restore.actionIn("real", ID)).isEqualTo(Action.PUT);
    assertThat(restore.actionIn("real", "third")).isEqualTo(Action.TAKEDOWN);
    expectNothingLeft();
  }

  @Test
  void aLaterListIsNotJoinedByTheCheckOfAnEarlierOne() {
    restore.put("real", "another");
    stage();
    Fabric.Rule late =
        script.fabric.hold(sent -> MessageKind.payload(sent).toString().contains("JoinAsSeen"));
    CompletableFuture<?> first = restore.bind(1, true, "");
    script.world.runFor(SECONDS);
    script.world.await(restore.bind(2, false, ""));
    script.world.await(restore.write(2, List.of(ID, "another")));
    late.lift();
    script.await(first::isDone);

    expectRefusal(restore.bind(1, true, ""), "that list, or a later one");
    assertThat(restore.actionIn("real", "another")).isEqualTo(Action.PUT);
  }

  @Test
  void anEarlierListAddsNothingToTheStageOfALaterOne() {
    restore.put("real", ID);
    script.world.await(restore.bind(1, false, ""));
    script.world.await(restore.bind(2, false, ""));

    expectRefusal(restore.write(1, LIST), "a later list");
    assertThat(script.world.await(restore.restore(2, List.of("another"), ""))).isTrue();
  }

  @Test
  void aClientsTakedownReachesTheRelativesWhileOthersAreStaged() {
    restore.put("real", "another");
    stage();

    script.world.await(
        restore.documentsOf("copy").write(List.of(Filing.takedown("another", 99)), SECONDS));

    assertThat(restore.actionIn("real", "another")).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void aTakedownThatTheLineageHasNeedsNoStage() {
    script.world.await(restore.documentsOf("real").write(List.of(script.takedown()), SECONDS));
    int nextShard = restore.catalog().nextShard();

    assertThat(script.world.await(restore.restore(1, LIST, ""))).isTrue();
    assertThat(restore.catalog().nextShard()).isEqualTo(nextShard);
  }

  @Test
  void theHoldOfAnEarlierReleaseIsHeededUntilItLapses() {
    script.world.await(restore.bind(1, false, ""));
    List<Integer> members = List.of(restore.entry("real").id(), restore.entry("copy").id());
    var hold = new CollectionCommand.HoldIds(7, members, List.of(HeldIds.digestOf(ID)));
    script.world.await(restore.service(Y).give(hold, Requester.INSIDE));

    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Unknown.class);
    assertThat(restore.put("real", "another")).isInstanceOf(Outcome.Written.class);
    script.world.runFor(20 * SECONDS);
    expectNothingLeft();
    assertThat(restore.put("real", ID)).isInstanceOf(Outcome.Written.class);
    expectRefusal(restore.restore(1, LIST, ""), "--copy-of real");
  }

  private void stage() {
    script.world.await(restore.bind(1, false, ""));
    assertThat(script.world.await(restore.write(1, LIST)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  private Fabric.Rule drop(String command) {
    return script.fabric.drop(sent -> MessageKind.payload(sent).toString().contains(command));
  }

  private void expectRefusal(CompletableFuture<?> step, String why) {
    script.await(step::isDone);
    assertThat(step.exceptionNow())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(why);
  }

  private void expectNothingLeft() {
    script.await(
        () ->
            restore.catalog().joins().isEmpty()
                && restore.catalog().entries().stream().allMatch(CollectionEntry::isListed));
  }
}
