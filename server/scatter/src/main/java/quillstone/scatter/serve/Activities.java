package quillstone.scatter.serve;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quillstone.scatter.message.ShardReply.Activity;
import quillstone.scatter.message.ShardReply.JobId;

/** Tells an asker why its calls are late, which it cannot see from outside. */
final class Activities {
  /** A job is computing if it has had a processor for this share of its time here. */
  private static final double COMPUTING_SHARE = 1.0 / 3;

  private Activities() {}

  /**
   * Describes one asker's open calls.
   *
   * @param workedNanos when the leaf last did any work. A wait since then is a stall, not a queue.
   */
  static Activity of(Map<Long, ReplyBatcher> calls, long workedNanos, long nowNanos) {
    long waitNanos = 0;
    var computing = new ArrayList<JobId>(0);
    for (var call : calls.entrySet()) {
      long readyNanos = call.getValue().readyNanos();
      List<ShardJob> jobs = call.getValue().jobs();
      for (int item = 0; item < jobs.size(); item++) {
        ShardJob job = jobs.get(item);
        if (!job.isSearched() && !job.isProving()) {
          waitNanos = Math.max(waitNanos, workedNanos - readyNanos);
        }
        if (job.computedNanos() > COMPUTING_SHARE * (nowNanos - readyNanos)) {
          computing.add(new JobId(call.getKey(), item));
        }
      }
    }
    return new Activity(NANOSECONDS.toMicros(waitNanos), computing);
  }
}
