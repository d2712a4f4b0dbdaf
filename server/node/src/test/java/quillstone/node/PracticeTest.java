package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.client.Client;
import quillstone.engine.UnnoticedStore;
import quillstone.node.practice.Backstage;
import quillstone.node.practice.Practice;
import quillstone.node.practice.Stage;

class PracticeTest {
  /** Enough for a scene with slow shards. */
  private static final int REQUESTS = 3_500;

  @TempDir Path folder;

  @Test
  void itTakesTheWholePathBehindKeysOfItsOwnAndLeavesNothingBehind() throws Exception {
    var host = new IdleHost();

    new Practice(host, REQUESTS).run();

    assertThat(host.statusesWithoutKey).containsOnly(401);
    List<MeterRegistry> meters =
        host.clusters.stream().flatMap(it -> it.meters().stream()).toList();
    assertThat(requests(meters, "200") + requests(meters, "201")).isGreaterThanOrEqualTo(REQUESTS);
    assertThat(requests(meters, "201")).as("puts").isPositive();
    assertThat(requests(meters, "400")).as("every query is well formed").isZero();
    assertThat(count(meters, "search.shard.searches", "task", "rank")).isPositive();
    assertThat(count(meters, "search.shards.asked", "reason", "hedge")).isPositive();
    assertThat(count(meters, "search.shards.asked", "by", "relay")).isPositive();
    assertThat(count(meters, "search.statistics", "from", "shards")).isPositive();
    assertThat(count(meters, "search.statistics", "from", "cache")).isPositive();

    assertThat(folder.resolve("practice")).doesNotExist();
    assertThat(host.clusters).allMatch(cluster -> cluster.pooledBytes() == 0);
    await()
        .untilAsserted(
            () ->
                assertThat(host.backstages.getFirst().threads())
                    .extracting(Thread::getName)
                    .as("only the threads that the whole process shares may be left")
                    .isSubsetOf("index-budget-1", "index-cache-1"));
  }

  private static long requests(List<MeterRegistry> meters, String status) {
    return meters.stream()
        .flatMap(it -> it.find("quillstone.http.requests").tag("status", status).timers().stream())
        .mapToLong(Timer::count)
        .sum();
  }

  private static double count(List<MeterRegistry> meters, String name, String tag, String value) {
    return meters.stream()
        .flatMap(it -> it.find("quillstone." + name).tag(tag, value).counters().stream())
        .mapToDouble(Counter::count)
        .sum();
  }

  /** A node of a wide cluster, with relays and credentials. */
  private final class IdleHost implements Practice.Host {
    final List<PracticeCluster> clusters = new CopyOnWriteArrayList<>();
    final List<Backstage> backstages = new CopyOnWriteArrayList<>();
    final List<Integer> statusesWithoutKey = new CopyOnWriteArrayList<>();

    @Override
    public boolean isWorthwhile() {
      return true;
    }

    @Override
    public boolean mayStandBack() {
      return false;
    }

    @Override
    public boolean hasRoomToBegin() {
      return true;
    }

    @Override
    public boolean hasRoomToGoOn() {
      return true;
    }

    @Override
    public double searches() {
      return 0;
    }

    @Override
    public Stage open(Backstage backstage) throws IOException, InterruptedException {
      var likeness = new PracticeCluster.Likeness(100, true, true, true);
      var cluster = PracticeCluster.open(folder.resolve("practice"), likeness, backstage::fail);
      backstages.add(backstage);
      clusters.add(cluster);
      try (var stranger = new Client(cluster.client().withApiKey(null))) {
        statusesWithoutKey.add(stranger.search("{}").join().status());
        statusesWithoutKey.add(stranger.put("1", "{}".getBytes(UTF_8)).join().status());
      }
      return cluster;
    }

    @Override
    public Optional<UnnoticedStore> store() {
      return Optional.empty();
    }
  }
}
