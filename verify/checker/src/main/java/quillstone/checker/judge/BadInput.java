package quillstone.checker.judge;

import java.util.Set;
import org.HdrHistogram.Histogram;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Mistaken;
import quillstone.checker.history.Promise;

/** Judges the answers to requests that were wrong on purpose. */
final class BadInput {
  /** A node that is down, busy or starting need not read a request. */
  private static final Set<Integer> UNREAD = Set.of(Event.NO_REPLY, Event.NOT_SENT, 429, 503);

  private final Histogram micros = new Histogram(2);

  void judge(Mistaken answer, Violations violations) {
    if (answer.status() == 400 && !answer.reason().isBlank()) {
      micros.recordValue(answer.micros());
    } else if (!UNREAD.contains(answer.status())) {
      violations.add(Promise.BAD_INPUT, answer::toString);
    }
  }

  String summary() {
    return "%,d bad requests got a 400 with a reason, half of them within %.1f ms."
        .formatted(micros.getTotalCount(), micros.getValueAtPercentile(50) / 1000.0);
  }
}
