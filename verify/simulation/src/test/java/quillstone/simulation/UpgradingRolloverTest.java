package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** An alias is rolled over while one node is of release 0.6. */
class UpgradingRolloverTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(20 * SECONDS, Requester.INSIDE);

  private final Script script = Script.withRoutings(/* upgrading= */ true);
  private final CollectionService service = script.cluster.node(Y).front().collections();

  /** A delete through the alias looks once in the former write index, and writes nothing there. */
  @Test
  @KnownBug("a-put-that-got-500-during-a-rollover-undoes-a-later-delete")
  void noPutThatGot500IsStoredAfterADeleteCouldHaveLookedForIt() {
    for (String name : List.of("old", "new")) {
      var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
      script.world.await(service.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    }
    addAlias("old", null);
    script.world.runFor(30 * SECONDS);
    Fabric.Rule slow = script.fabric.hold(Script.any(Request.Store.class).and(Script.sentBy(X)));
    CollectionService own = script.cluster.node(X).front().collections();
    var put =
        own.documentsOf(entry("old"), CollectionService.Entrance.CLIENT)
            .write(List.of(script.put()), 5 * SECONDS);
    script.await(() -> slow.count() > 0);
    addAlias("new", true);
    var _ = script.world.await(put);

    slow.lift();
    script.world.runFor(5 * SECONDS);

    assertThat(isLiveInOld()).as("the put came after its answer").isFalse();
  }

  private void addAlias(String name, @Nullable Boolean isWriteIndex) {
    var add = new Alias.Add(entry(name).id(), "current", "", isWriteIndex);
    script.world.await(service.changeAliases(List.of(add), false, TERMS));
  }

  private boolean isLiveInOld() {
    var read = service.documentsOf(entry("old")).get(List.of(Script.ID), 5 * SECONDS);
    return ((Outcome.Found) script.world.await(read).getFirst()).change().head().live();
  }

  private CollectionEntry entry(String name) {
    return service.catalog().named(name);
  }
}
