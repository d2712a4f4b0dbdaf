package quillstone.checker.judge;

import static quillstone.checker.history.Promise.BULK_ORDER;
import static quillstone.checker.history.Promise.EXTERNAL_VERSIONS;
import static quillstone.checker.history.Promise.LINEARIZABLE_GET;
import static quillstone.checker.history.Promise.REFUSAL_HAS_A_CAUSE;
import static quillstone.checker.history.Promise.REFUSED_NEVER_WRITTEN;
import static quillstone.checker.history.Promise.TAKEDOWN_FOR_EVER;
import static quillstone.checker.history.Promise.TIMED_OUT_NEVER_OVERRIDES;
import static quillstone.checker.judge.Story.delete;
import static quillstone.checker.judge.Story.put;
import static quillstone.checker.judge.Story.takedown;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.checker.history.Event;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Receipt;

/** Each history is allowed up to its last step, which breaks exactly one promise. */
class WriteOrderTest {
  private final Story story = new Story();

  @Test
  void anAcknowledgedPutIsLost() {
    story.write(put(1), 201);
    story.breaks(LINEARIZABLE_GET, story::getNothing);
  }

  @Test
  void aGetGoesBackFromAWriteThatAnotherGetShowed() {
    story.write(put(1), 201);
    story.send(put(2));
    story.get(put(1));
    long overlapping = story.beginGet();
    story.get(put(2));
    story.endGet(overlapping, put(1));
    story.breaks(LINEARIZABLE_GET, () -> story.get(put(1)));
  }

  @Test
  void twoGetsDisagreeOnWhichOfTwoWritesWon() {
    long first = story.send(put(1));
    story.write(put(2), 201);
    story.answer(first, 200);
    long slow = story.beginGet();
    story.get(put(1));
    story.breaks(LINEARIZABLE_GET, () -> story.endGet(slow, put(2)));
  }

  @Test
  void aPutReturnsAfterEitherOfTwoDeletesWasShown() {
    story.write(put(1), 201);
    story.send(delete(2));
    story.send(delete(3));
    story.getNothing();
    story.breaks(LINEARIZABLE_GET, () -> story.get(put(1)));
  }

  @Test
  void aVersionFromLongAgoReturns() {
    for (int number = 1; number <= 100; number++) {
      story.write(put(number), 200);
    }
    story.breaks(LINEARIZABLE_GET, () -> story.get(put(1)));
  }

  @Test
  void aRefusedPutIsShown() {
    story.write(put(1), 503);
    story.breaks(REFUSED_NEVER_WRITTEN, () -> story.find(put(1)));
  }

  @Test
  void aPutIsRefusedAfterItWasShown() {
    long request = story.send(put(1));
    story.find(put(1));
    story.breaks(REFUSED_NEVER_WRITTEN, () -> story.answer(request, 429));
  }

  @Test
  void aDeleteIsRefusedAfterItHidADocument() {
    story.write(put(1), 201);
    long request = story.send(delete(2));
    story.find();
    story.breaks(REFUSED_NEVER_WRITTEN, () -> story.answer(request, 503));
  }

  @Test
  void aTimedOutWriteOverridesALaterOneAsOnlyAnUnansweredWriteMay() {
    story.write(put(1), 500);
    story.write(put(2), Event.NO_REPLY);
    story.write(put(3), 201);
    story.get(put(2));
    story.breaks(TIMED_OUT_NEVER_OVERRIDES, () -> story.get(put(1)));
  }

  @Test
  void aLowerExternalVersionOutlivesAHigherOneThatTimedOutAndWasShown() {
    story.write(put(1, 9), 500);
    story.write(put(2, 5), 201);
    story.get(put(1, 9));
    story.breaks(EXTERNAL_VERSIONS, () -> story.get(put(2, 5)));
  }

  @Test
  void anExternalVersionIsAcknowledgedAgainAfterAPlainDelete() {
    long overlapping = story.send(put(1, 5));
    story.write(put(2, 5), 201);
    story.answer(overlapping, 200);
    story.write(delete(3), 200);
    story.write(put(4, 5), 409);
    story.breaks(EXTERNAL_VERSIONS, () -> story.write(put(5, 5), 201));
  }

  @Test
  void aGetGivesTheWrongExternalVersion() {
    story.write(put(1, 5), 201);
    story.breaks(EXTERNAL_VERSIONS, () -> story.get(put(1, 6)));
  }

  @Test
  void aConflictWithNoHigherVersion() {
    story.write(put(1, 5), 201);
    story.write(put(2, 9), 503);
    story.breaks(REFUSAL_HAS_A_CAUSE, () -> story.write(put(3, 6), 409));
  }

  @Test
  void goneWithNoTakedown() {
    story.write(takedown(1), 503);
    story.breaks(REFUSAL_HAS_A_CAUSE, () -> story.write(put(2), 410));
  }

  @Test
  void aBulkIsAppliedBackwards() {
    story.answer(story.send(put(1), put(2)), 201, 200);
    story.breaks(BULK_ORDER, () -> story.get(put(1)));
  }

  @Test
  void aBulkAcceptsAPutAfterItsOwnTakedown() {
    story.breaks(BULK_ORDER, () -> story.answer(story.send(takedown(1), put(2)), 200, 201));
  }

  @Test
  void aPutIsAcknowledgedAfterATakedown() {
    long overlapping = story.send(put(1));
    story.write(takedown(2), 200);
    story.answer(overlapping, 201);
    story.breaks(TAKEDOWN_FOR_EVER, () -> story.write(put(3, 99), 201));
  }

  @Test
  void aWholeListLacksATakedown() {
    story.write(takedown(1), 200);
    story.list(/* whole= */ false);
    story.breaks(Promise.RECEIPTS, () -> story.list(/* whole= */ true));
  }

  @Test
  void aRepeatedTakedownReplacesTheReceipt() {
    story.write(takedown(1), 200);
    story.write(takedown(2), 200);
    story.list(/* whole= */ true, new Receipt(0, 1, false));
    story.breaks(Promise.RECEIPTS, () -> story.list(/* whole= */ true, new Receipt(0, 2, false)));
  }

  @Test
  void textIsOnDiskThoughItsReceiptSaysErased() {
    var onDisk = new Event.OnDisk("log", List.of(0));
    story.write(takedown(1), 200);
    story.events.add(onDisk);
    story.list(/* whole= */ true, new Receipt(0, 1, true));
    story.breaks(Promise.ERASURE, () -> story.events.add(onDisk));
  }

  @Test
  void aTakedownThatA410ShowedIsForgotten() {
    story.write(put(1), 201);
    story.write(takedown(2), 500);
    story.find(put(1));
    story.write(put(3), 410);
    story.breaks(TAKEDOWN_FOR_EVER, () -> story.find(put(1)));
  }
}
