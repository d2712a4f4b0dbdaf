package quillstone.store.upkeep;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import quillstone.model.runtime.RedactedFailure;
import quillstone.store.disk.SegmentFile;

/**
 * The segments whose merge has failed. Each rests for longer after every failure, or the policy
 * would choose the same merge for ever, and no other. The merger's lock guards it.
 */
final class MergeFailures {
  private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(16);

  /** A merge that is not tried again so soon after its rest is no longer wanted. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Failure(long atNanos, long restNanos, String cause) {
    long nanosSinceRest() {
      return System.nanoTime() - atNanos - restNanos;
    }
  }

  private final Map<SegmentFile, Failure> failures = new HashMap<>();

  void note(List<SegmentFile> sources, Throwable cause) {
    String described = RedactedFailure.describe(cause);
    for (SegmentFile file : sources) {
      Failure last = failures.get(file);
      long restNanos =
          last == null ? FIRST_REST_NANOS : Math.min(2 * last.restNanos, LONGEST_REST_NANOS);
      failures.put(file, new Failure(System.nanoTime(), restNanos, described));
    }
  }

  void forgetAllBut(List<SegmentFile> files) {
    failures.keySet().retainAll(files);
  }

  boolean hasFailed(SegmentFile file) {
    return failures.containsKey(file);
  }

  boolean isResting(SegmentFile file) {
    Failure last = failures.get(file);
    return last != null && last.nanosSinceRest() < 0;
  }

  /** The cause of one that has failed more than once, and is to be tried again or is under way. */
  Optional<String> lasting(Predicate<SegmentFile> underWay) {
    return failures.entrySet().stream()
        .filter(each -> each.getValue().restNanos > FIRST_REST_NANOS)
        .filter(
            each -> each.getValue().nanosSinceRest() < RETRY_NANOS || underWay.test(each.getKey()))
        .map(each -> each.getValue().cause)
        .findAny();
  }
}
