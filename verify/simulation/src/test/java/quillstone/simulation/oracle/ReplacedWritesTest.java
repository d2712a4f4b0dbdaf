package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/** A reader has stored an old put again, above a delete that is then acknowledged as replaced. */
class ReplacedWritesTest {
  private static final Key KEY = new Key(0, "filing");

  private final History history = new History(KEY, /* countsExistence= */ true);
  private final Change put = changeAt(1, "{\"n\":1}");
  private final Change delete = changeAt(2, "");
  private final Change storedAgain =
      new Change(KEY, put.version().underBallot(new Stamp(1, 4, 0)), put.body());
  private long moment;

  @BeforeEach
  void storeThePutAgain() {
    acknowledge(put, /* replaced= */ false);
    history.saw(storedAgain);
  }

  @Test
  void theOldPutDoesNotCountAsItsReplacement() {
    assertThatThrownBy(() -> acknowledge(delete, /* replaced= */ true))
        .hasMessageContaining("ACKNOWLEDGED_WRITES_SURVIVE");
  }

  @Test
  void norMayAGetShowThatPutIfAnotherWriteWasTheReplacement() {
    deleteBesideAnotherPut();

    assertThatThrownBy(() -> history.found(storedAgain, history.floor(), ++moment))
        .hasMessageContaining("LINEARIZABLE_GET");
  }

  @Test
  void notEvenOneThatBeginsBeforeAnythingElseHappens() {
    deleteBesideAnotherPut();

    assertThatThrownBy(() -> history.found(storedAgain, history.floor(), moment))
        .hasMessageContaining("LINEARIZABLE_GET");
  }

  @Test
  void norMayASearch() {
    deleteBesideAnotherPut();

    assertThat(history.visibleFrom(history.floor())).contains(storedAgain);
    assertThat(history.searchableFrom(history.floor(), moment)).doesNotContain(storedAgain);
  }

  @Test
  void norMayA409RestOnIt() {
    deleteBeside(changeAt(3, ""));
    Attempt creation = begin(changeAt(5, "{}"), new Condition.Absent());
    creation.end(++moment, new Outcome.Refused(Outcome.Reason.VERSION_CONFLICT, "it exists"));

    assertThatThrownBy(() -> history.judge(creation)).hasMessageContaining("REFUSALS_ARE_TRUE");
  }

  @Test
  void norMayAnUpdateBuildOnIt() {
    deleteBesideAnotherPut();
    Change change = changeAt(5, "{}");
    Attempt update = begin(change, Condition.Unchanged.since(put.version()));
    update.end(++moment, new Outcome.Written(change.head(), true, new byte[0], false));

    assertThatThrownBy(() -> history.judge(update)).hasMessageContaining("WRITES_KEEP_THEIR_ORDER");
  }

  private void deleteBesideAnotherPut() {
    deleteBeside(changeAt(3, "{\"n\":2}"));
  }

  private void deleteBeside(Change unanswered) {
    begin(unanswered);
    history.saw(unanswered);
    acknowledge(delete, /* replaced= */ true);
  }

  private Attempt begin(Change change) {
    return begin(change, null);
  }

  private Attempt begin(Change change, @Nullable Condition condition) {
    var write = new Write(change.action(), KEY.id(), 0, change.body());
    return history.begin(write.onCondition(condition), ++moment, 0);
  }

  private void acknowledge(Change change, boolean replaced) {
    Attempt attempt = begin(change);
    boolean wasLive = !history.floor().equals(Version.NONE);
    attempt.end(++moment, new Outcome.Written(change.head(), wasLive, new byte[0], replaced));
    history.judge(attempt);
  }

  private static Change changeAt(long clock, String body) {
    return new Change(KEY, new Version(false, 0, new Stamp(1, clock, clock)), body.getBytes(UTF_8));
  }
}
