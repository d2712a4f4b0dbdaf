package quillstone.api.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.status.ClusterStatus.Node;
import quillstone.api.status.ClusterStatus.Snapshot;

/** The cluster's health as meters. It costs nothing between scrapes. Thread-safe. */
public final class ClusterMetrics {
  private static final long RETRY_MILLIS = 50;

  private final ClusterStatus status;
  private final MeterRegistry meters;
  private final MultiGauge absent;
  private volatile @Nullable Health latest;

  /** The last snapshot, if no controller had a part in it. */
  private volatile @Nullable Snapshot unanswered;

  public ClusterMetrics(ClusterStatus status, MeterRegistry meters) {
    this.status = status;
    this.meters = meters;
    absent = MultiGauge.builder("quillstone.cluster.node.down").register(meters);
    for (Health.Colour colour : Health.Colour.values()) {
      gauge(
          "health", Tags.of("status", label(colour)), health -> health.colour() == colour ? 1 : 0);
    }
    for (ClusterStatus.ReplicaState state : ClusterStatus.ReplicaState.values()) {
      gauge("replicas", Tags.of("state", label(state)), ifKnown(health -> health.replicas(state)));
    }
    gauge("nodes", Tags.of("state", "up"), ifKnown(Health::nodesUp));
    gauge("nodes", Tags.of("state", "down"), ifKnown(Health::nodesDown));
    gauge("backup.age.seconds", Tags.empty(), Health::backupAgeSeconds);
    gauge("shards.relocating", Tags.empty(), ifKnown(Health::relocating));
    gauge("shards.without.majority", Tags.empty(), ifKnown(Health::shardsWithoutMajority));
  }

  /**
   * Call it before a scrape. It waits for the controllers for a second at most, and only briefly if
   * they were silent the last time.
   */
  public void refresh() {
    Snapshot silence = unanswered;
    CompletableFuture<Snapshot> asked =
        status
            .snapshot()
            .thenApply(
                answer -> {
                  unanswered = answer.nodes().isEmpty() ? answer : null;
                  return answer;
                });
    Snapshot snapshot =
        (silence == null
                ? asked
                : asked.copy().completeOnTimeout(silence, RETRY_MILLIS, MILLISECONDS))
            .join();
    latest = new Health(snapshot, snapshot.catalog().entries());
    // Only for those that are down: every node's on every coordinator would be a million series.
    absent.register(
        snapshot.nodes().stream()
            .filter(Node::isMissed)
            .map(Node::id)
            .map(id -> MultiGauge.Row.of(Tags.of("node", id.name()), 1))
            .toList());
  }

  private void gauge(String name, Tags tags, ToDoubleFunction<Health> figure) {
    Supplier<Number> value =
        () -> {
          Health health = latest;
          return health == null ? Double.NaN : figure.applyAsDouble(health);
        };
    Gauge.builder("quillstone.cluster." + name, value).tags(tags).register(meters);
  }

  private static ToDoubleFunction<Health> ifKnown(ToDoubleFunction<Health> figure) {
    return health -> health.isKnown() ? figure.applyAsDouble(health) : Double.NaN;
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
