package quillstone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.put;
import static quillstone.replication.Trio.takedown;

import org.junit.jupiter.api.Test;
import quillstone.model.document.Action;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;

class ConditionalTakedownTest {
  private final Trio trio = new Trio();

  @Test
  void itSparesALaterVersionAndCanBeRepeatedOnceItIsMade() {
    trio.mustWrite(put("1", "sealed"));
    Write stale = ofPresentVersion();
    trio.mustWrite(put("1", "corrected"));

    assertThat(trio.write(stale))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.VERSION_CONFLICT));
    assertThat(trio.get("1").action()).isEqualTo(Action.PUT);

    trio.mustWrite(ofPresentVersion());
    trio.mustWrite(stale);
    assertThat(trio.get("1").action()).isEqualTo(Action.TAKEDOWN);
  }

  private Write ofPresentVersion() {
    return takedown("1").onCondition(Condition.Unchanged.since(trio.get("1").version()));
  }
}
