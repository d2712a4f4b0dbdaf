package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/** Two puts have one clock, and the higher is acknowledged as replaced by a conditional write. */
class TiedWritesTest {
  private static final Key KEY = new Key(0, "filing");

  private final History history = new History(KEY, /* countsExistence= */ true);
  private final Change lower = put(1);
  private final Change higher = put(2);
  private final Change conditional =
      new Change(KEY, put(3).version().underBallot(new Stamp(1, 2, 0)), put(3).body());
  private long moment;

  @Test
  void anUpdateOfTheLowerReplacesBoth() {
    store(lower, null);

    replaceTheHigherOn(Condition.Unchanged.since(lower.version()));

    assertThat(history.floor()).isEqualTo(conditional.version());
  }

  @Test
  void notIfTheLowerHadEndedBeforeTheHigherBegan() {
    store(lower, null).end(++moment, new Outcome.Unknown("too late"));

    assertLostOn(Condition.Unchanged.since(lower.version()));
  }

  @Test
  void aCreationReplacesNeither() {
    store(lower, null);

    assertLostOn(new Condition.Absent());
  }

  @Test
  void norDoesAnUpdateOfAnotherVersion() {
    store(lower, null);

    assertLostOn(Condition.Unchanged.since(put(4).version()));
  }

  private void assertLostOn(Condition condition) {
    assertThatThrownBy(() -> replaceTheHigherOn(condition))
        .hasMessageContaining("ACKNOWLEDGED_WRITES_SURVIVE");
  }

  private void replaceTheHigherOn(Condition condition) {
    Attempt attempt = store(higher, null);
    store(conditional, condition);
    attempt.end(++moment, new Outcome.Written(higher.head(), false, new byte[0], true));
    history.judge(attempt);
  }

  private Attempt store(Change change, @Nullable Condition condition) {
    var write = new Write(change.action(), KEY.id(), 0, change.body());
    Attempt attempt = history.begin(write.onCondition(condition), ++moment, 0);
    history.saw(change);
    return attempt;
  }

  private static Change put(long unique) {
    byte[] body = ("{\"n\":" + unique + "}").getBytes(UTF_8);
    return new Change(KEY, new Version(false, 0, new Stamp(1, 1, unique)), body);
  }
}
