package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.ID;
import static quillstone.simulation.Script.X;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.api.document.Receipt;
import quillstone.control.shards.ShardCommand;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.cluster.Shape;
import quillstone.testkit.world.Drive;
import quillstone.testkit.world.Fabric;

/**
 * An override has left out the only copy of an erased takedown, and the lineage has grown since.
 */
class ReturningTakedownTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);

  private final Script s = new Script(Shape.withDefaults(3, 1));
  private final CollectionService collections = s.cluster.node(X).front().collections();

  @Test
  void itReachesTheNewMemberOnceThatCopyReturns() {
    overrideWithoutC();
    Documents copy = joinACopy();
    s.world.runFor(10 * SECONDS);
    assertThat(actionIn(copy)).isEqualTo(Action.PUT);

    s.restart(Script.C);
    s.world.runFor(30 * SECONDS);

    assertThat(actionIn(copy)).isEqualTo(Action.TAKEDOWN);
  }

  @Test
  void itDoesSoIfItsDiskIsPutBackWhileNoCoordinatorHearsTheControllers() {
    overrideWithoutC();
    Drive.Snapshot real = s.drive(Script.C).snapshot();
    s.restartEmpty(Script.C);
    s.await(() -> s.group().leftOut().isEmpty());
    s.healAndRecover();
    Documents copy = joinACopy();
    s.world.runFor(10 * SECONDS);
    assertThat(actionIn(copy)).isEqualTo(Action.PUT);

    Fabric.Rule noNews = s.fabric.drop(Script.sentBy(Script.K).and(Script.to(X, Script.Y)));
    s.restart(Script.C, () -> s.drive(Script.C).restore(real));
    assertThat(s.group().leftOut()).contains(Script.C);
    s.await(() -> s.cluster.groups().stream().allMatch(group -> group.leftOut().isEmpty()));
    noNews.lift();
    s.world.runFor(30 * SECONDS);

    assertThat(actionIn(copy)).isEqualTo(Action.TAKEDOWN);
  }

  private void overrideWithoutC() {
    s.acknowledge(s.put());
    s.crash(Script.A);
    s.acknowledge(new Receipt(Instant.EPOCH, "Sealed", "", Instant.EPOCH).takedown(ID));
    s.world.runFor(5 * SECONDS);
    s.crash(Script.C);
    s.restartEmpty(Script.B);
    s.restart(Script.A);
    var trust = new ShardCommand.Trust(Script.SHARD, Script.A, 0, true);
    s.world.await(s.cluster.node(X).control().submit(trust, SECONDS));
    s.await(() -> s.serves(Script.A) && s.serves(Script.B));
  }

  private Documents joinACopy() {
    var spec = new CollectionSpec("copy", 1, Mapping.DEFAULT);
    s.world.await(collections.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    s.world.await(collections.join(List.of(0, collections.catalog().named("copy").id()), TERMS));
    Documents own = s.cluster.node(X).front().own().apply(collections.catalog().named("copy"));
    assertThat(s.world.await(own.write(List.of(s.put()), 5 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
    return own;
  }

  private Action actionIn(Documents documents) {
    Outcome read = s.world.await(documents.get(List.of(ID), 5 * SECONDS)).getFirst();
    return ((Outcome.Found) read).change().action();
  }
}
