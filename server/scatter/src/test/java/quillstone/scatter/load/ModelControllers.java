package quillstone.scatter.load;

import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.testkit.world.Delay;

/** Controllers that have no marks to give, and whose majority comes and goes. */
final class ModelControllers {
  private static final Evidence NO_MARKS = new Evidence.ByMarks(0, List.of(), List.of());
  private static final long TIMEOUT_NANOS = 75 * MILLIS;

  private final Delay read;
  private final List<Runnable> unanswered = new ArrayList<>();
  private boolean away;

  ModelControllers(Delay read) {
    this.read = read;
  }

  void setAway(boolean away) {
    this.away = away;
    unanswered.forEach(Runnable::run);
    unanswered.clear();
  }

  EvidenceSource askedFrom(Loop loop) {
    return () -> {
      var evidence = new CompletableFuture<Evidence>();
      Runnable answer =
          () -> loop.schedule(read.nanos(loop.random()), () -> evidence.complete(NO_MARKS));
      if (away) {
        unanswered.add(answer);
        loop.schedule(TIMEOUT_NANOS, () -> evidence.complete(new Evidence.ByPeer()));
      } else {
        answer.run();
      }
      return evidence;
    };
  }
}
