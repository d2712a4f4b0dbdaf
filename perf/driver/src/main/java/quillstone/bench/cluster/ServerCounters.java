package quillstone.bench.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quillstone.client.Request;
import quillstone.client.Response;

/** Follows the counters in each node's {@code /metrics} that tell of searches and hedges. */
public final class ServerCounters {
  private static final Pattern COUNTER =
      Pattern.compile(
          "quillstone_(\\w*(?:hedge|shard_search|shards_asked|silences|unproven|search_refusals)\\w*)_total(\\{[^}]*})? (\\S+)");
  private static final Request METRICS =
      Request.read("/metrics").withTimeout(Duration.ofSeconds(1));

  /** A thousand pages at once would delay the driver's own requests. */
  private static final int AT_ONCE = 50;

  private static final long SPREAD_MILLIS = 800;

  private final Target target;
  private final CounterRises rises = new CounterRises();

  public ServerCounters(Target target) {
    this.target = target;
  }

  /** Reads every node, and reports for each that answers how far its counters have risen. */
  public CompletableFuture<Void> poll(Consumer<Map<String, Double>> second) {
    return CompletableFuture.allOf(
            IntStream.range(0, target.members().size())
                .mapToObj(node -> read(node, second))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Response> ask(int node) {
    long delayMillis = SPREAD_MILLIS * (node - node % AT_ONCE) / target.members().size();
    return CompletableFuture.completedFuture(node)
        .thenComposeAsync(
            each -> target.sendTo(each, METRICS),
            CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS));
  }

  private CompletableFuture<Void> read(int node, Consumer<Map<String, Double>> second) {
    rises.noteAsked(node, second);
    return ask(node)
        .thenAccept(page -> rises.noteRead(node, counters(page.text()), System.nanoTime(), second));
  }

  private static Map<String, Double> counters(String page) {
    var now = new TreeMap<String, Double>();
    for (String line : page.lines().filter(each -> each.contains("_total")).toList()) {
      Matcher counter = COUNTER.matcher(line);
      if (counter.matches()) {
        String labels = Objects.requireNonNullElse(counter.group(2), "").replace("\"", "");
        now.put(counter.group(1) + labels, Double.parseDouble(counter.group(3)));
      }
    }
    return now;
  }
}
