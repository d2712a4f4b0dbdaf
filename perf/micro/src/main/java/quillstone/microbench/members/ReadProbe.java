package quillstone.microbench.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import quillstone.control.status.ClusterStatus;

/** Coordinators that read the marks at each tick, and ask for the cluster's health each second. */
final class ReadProbe {
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);
  private static final long LATE_NANOS = MILLISECONDS.toNanos(25);

  private final Recorder times = new Recorder(2);
  private final long tickNanos;
  private volatile String health = "unknown";

  ReadProbe(List<Fleet.Started> coordinators, int readsPerSecond) {
    tickNanos = SECONDS.toNanos(1) / readsPerSecond;
    for (Fleet.Started member : coordinators) {
      var _ = member.client().joined().thenRunAsync(() -> read(member), member.loop());
      member.loop().execute(() -> inspect(member));
    }
  }

  /** What has happened since the last call. */
  String describe() {
    Histogram recent = times.getIntervalHistogram();
    return String.format(
        Locale.ROOT,
        "%s reads %d median_ms %.1f p99_ms %.1f over_25_ms %d",
        health,
        recent.getTotalCount(),
        recent.getValueAtPercentile(50) / 1e6,
        recent.getValueAtPercentile(99) / 1e6,
        recent.getCountBetweenValues(LATE_NANOS, Long.MAX_VALUE));
  }

  private void read(Fleet.Started member) {
    long began = System.nanoTime();
    var _ =
        member
            .client()
            .readMarks(PATIENCE_NANOS)
            .whenComplete((_, _) -> times.recordValue(System.nanoTime() - began));
    member.loop().schedule(tickNanos, () -> read(member));
  }

  private void inspect(Fleet.Started member) {
    var _ =
        member
            .client()
            .recentStatus(SECONDS.toNanos(1))
            .whenCompleteAsync((status, _) -> health = status == null ? "unknown" : colour(status));
    member.loop().schedule(SECONDS.toNanos(1), () -> inspect(member));
  }

  private static String colour(ClusterStatus status) {
    boolean whole =
        status.leader() != null
            && status.problems().isEmpty()
            && status.servedBy(3).size() == MemberBenchmark.SHARDS;
    return whole ? "green" : "not-green";
  }
}
