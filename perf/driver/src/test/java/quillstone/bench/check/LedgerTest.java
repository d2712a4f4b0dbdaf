package quillstone.bench.check;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.bench.check.Ledger.Action.DELETE;
import static quillstone.bench.check.Ledger.Action.PUT;
import static quillstone.bench.check.Ledger.Action.TAKEDOWN;
import static quillstone.bench.check.Ledger.Status.ACKNOWLEDGED;
import static quillstone.bench.check.Ledger.Status.REFUSED;
import static quillstone.bench.check.Ledger.Status.UNKNOWN;

import org.junit.jupiter.api.Test;
import quillstone.bench.check.Violation.Kind;
import quillstone.bench.workload.Share;

class LedgerTest {
  private final Ledger ledger = new Ledger(10, 0, Share.ALL);

  @Test
  void anOldVersionIsStaleOnlyInAQuerySentAfterTheAcknowledgement() {
    Ledger.Entry write = ledger.begin(3, PUT);
    assertThat(ledger.judge(3, 0, 50)).isNull();
    assertThat(ledger.judge(3, 1, 50)).as("a write in flight may show").isNull();

    ledger.end(write, ACKNOWLEDGED, 100);

    assertThat(ledger.judge(3, 0, 99)).isNull();
    assertThat(ledger.judge(3, 0, 101)).isEqualTo(Kind.SUPERSEDED_HIT);
    assertThat(ledger.judge(3, 2, 101)).isEqualTo(Kind.UNWRITTEN_HIT);
  }

  @Test
  void aWriteCountsAgainstItsOwnDocumentOnlyHoweverHighTheNumber() {
    var vast = new Ledger(Long.MAX_VALUE, 0, Share.ALL);
    for (int bit = 0; bit < 62; bit += 2) {
      vast.end(vast.begin(1L << bit, DELETE), ACKNOWLEDGED, 100);
    }

    for (int bit = 0; bit < 62; bit++) {
      assertThat(vast.judge(1L << bit, 0, 101)).isEqualTo(bit % 2 == 0 ? Kind.DELETED_HIT : null);
    }
  }

  @Test
  void aLaterWriteDoesNotHideAnAcknowledgedDelete() {
    ledger.end(ledger.begin(3, DELETE), ACKNOWLEDGED, 100);
    ledger.end(ledger.begin(3, PUT), UNKNOWN, 200);

    assertThat(ledger.judge(3, 0, 300)).isEqualTo(Kind.DELETED_HIT);
    assertThat(ledger.judge(3, 2, 300)).isNull();
    assertThat(ledger.revisionsDuring(3, 300, Long.MAX_VALUE)).containsExactly(2, Ledger.ABSENT);
  }

  @Test
  void aRefusedWriteChangesNothing() {
    ledger.end(ledger.begin(3, PUT), REFUSED, 100);

    assertThat(ledger.judge(3, 0, 200)).isNull();
    assertThat(ledger.judge(3, 1, 200)).isEqualTo(Kind.UNWRITTEN_HIT);
    assertThat(ledger.revisionsDuring(3, 0, Long.MAX_VALUE)).containsExactly(0);
  }

  @Test
  void noWriteFollowsOneInFlightOrAPossibleTakedown() {
    Ledger.Entry takedown = ledger.begin(3, TAKEDOWN);
    assertThat(ledger.begin(3, PUT)).isNull();

    ledger.end(takedown, UNKNOWN, 100);

    assertThat(ledger.begin(3, PUT)).isNull();
  }

  @Test
  void droppingOldHistoryKeepsOldVersionsStale() {
    for (int minute = 0; minute < 20; minute++) {
      ledger.end(ledger.begin(3, PUT), ACKNOWLEDGED, MINUTES.toNanos(minute));
    }

    assertThat(ledger.judge(3, 1, MINUTES.toNanos(20))).isEqualTo(Kind.SUPERSEDED_HIT);
    assertThat(ledger.seal()).hasSizeLessThan(8);
  }

  @Test
  void aLateAuditStillKnowsWhatWasLiveAtItsTime() {
    ledger.keepAllHistory();
    for (int minute = 0; minute < 20; minute++) {
      ledger.end(ledger.begin(3, PUT), ACKNOWLEDGED, MINUTES.toNanos(minute));
    }

    assertThat(ledger.revisionsDuring(3, MINUTES.toNanos(4) + 1, 5)).containsExactly(5);
  }

  @Test
  void anotherDriversDocumentsAreNotJudged() {
    assertThat(new Ledger(10, 0, new Share(0, 2)).judge(3, 9, 100)).isNull();
  }
}
