package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.carrying;
import static quillstone.simulation.Script.to;
import static quillstone.testkit.world.Delay.MILLIS;

import org.junit.jupiter.api.Test;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Reply;
import quillstone.testkit.world.Fabric;

/** Two puts of a new id arrive after its takedown, so that no store ever has either. */
class UnseenRivalTest {
  private final Script s = new Script();

  @Test
  void onePutSaysUpdatedBeforeTheOtherIsToldThatItCreated() {
    Write slow = s.put();
    Write rival = s.put();
    Fabric.Rule slowStores = s.fabric.hold(carrying(slow));
    Fabric.Rule rivalsStores = s.fabric.hold(carrying(rival));
    var slowAnswer = s.begin(X, slow);
    s.await(() -> slowStores.count() > 0);
    var rivalsAnswer = s.begin(Y, rival);
    s.await(() -> rivalsStores.count() > 0);
    s.acknowledge(s.takedown());
    Fabric.Rule replies = s.fabric.hold(Script.any(Reply.Stored.class).and(to(Y)));
    rivalsStores.lift();
    s.world.runFor(10 * MILLIS);
    slowStores.lift();

    assertThat(((Outcome.Written) s.world.await(slowAnswer)).wasLive()).isTrue();
    assertThat(rivalsAnswer).isNotDone();
    replies.lift();
    assertThat(((Outcome.Written) s.world.await(rivalsAnswer)).wasLive()).isFalse();
  }
}
