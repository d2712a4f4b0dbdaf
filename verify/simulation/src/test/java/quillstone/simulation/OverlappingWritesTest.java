package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.simulation.Script.any;
import static quillstone.simulation.Script.sentBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.replication.message.Request;
import quillstone.testkit.KnownBug;
import quillstone.testkit.world.Fabric;

/** What two plain writes of one id say of the version that each replaced. */
class OverlappingWritesTest {
  private final Script s = new Script();

  @Test
  @KnownBug("overlapping-writes-can-both-say-created")
  void onlyOneOfTwoPutsCreatesTheDocument() {
    assertThat(wasLiveFor(s.put(), s.put())).containsExactlyInAnyOrder(false, true);
  }

  @Test
  @KnownBug("overlapping-writes-can-both-say-created")
  void onlyOneOfTwoDeletesFindsIt() {
    s.acknowledge(s.put());

    assertThat(wasLiveFor(s.delete(), s.delete())).containsExactlyInAnyOrder(false, true);
  }

  /** The second runs between the two rounds of the first. */
  private List<Boolean> wasLiveFor(Write first, Write second) {
    Fabric.Rule delay = s.fabric.hold(any(Request.Store.class).and(sentBy(X)));
    var slow = s.begin(X, first);
    s.await(() -> delay.count() > 0);
    Outcome quick = s.world.await(s.begin(Y, second));
    delay.lift();
    return Stream.of(s.world.await(slow), quick)
        .map(outcome -> ((Outcome.Written) outcome).wasLive())
        .toList();
  }
}
