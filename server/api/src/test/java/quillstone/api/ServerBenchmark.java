package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Outcome;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;

/**
 * What the API itself costs, on one event loop with a backend that answers at once.
 * docs/internals/bench.md gives the command.
 */
class ServerBenchmark {
  private static final int REQUESTS = 100_000;
  private static final byte[] SEARCH =
      """
      {"size":20,"_source":["title"],"track_total_hits":false,"query":{"bool":{
       "must":{"multi_match":{"query":"sealed court records","fields":["title^2","body.exact"]}},
       "filter":{"range":{"published":{"gte":"2001-01-01","lt":"2011-01-01"}}}}}}"""
          .getBytes(UTF_8);

  @AutoClose private final Served served;

  ServerBenchmark() throws IOException {
    served = Served.inRealTime(settings -> settings);
    byte[] source = "{\"title\":\"An order to seal the records of a court\"}".getBytes(UTF_8);
    List<Hit> hits =
        IntStream.range(0, 20)
            .mapToObj(
                i -> new Hit(i, "doc-" + 7919 * i, 3, 17.3f / (i + 1), List.of(), source, Map.of()))
            .toList();
    served.collection.forcedAnswer =
        completedFuture(
            new Answer.Found(
                new Finding.Ranked(hits, 20, false, List.of()),
                new Coverage(1000, ShardSet.range(0, 1000))));
    served.collection.forcedOutcome = new Outcome.Unknown("not stored");
  }

  @Test
  void cpuOfOneSearch() throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long loop = served.loopThreadId();
    for (int round = 0; round < 5; round++) {
      long cpu = threads.getThreadCpuTime(loop);
      long user = threads.getThreadUserTime(loop);
      long bytes = threads.getThreadAllocatedBytes(loop);
      searchNanos(REQUESTS);
      System.out.printf(
          "a search: %.1f us of CPU, %.1f of them outside the kernel, %d bytes allocated%n",
          (threads.getThreadCpuTime(loop) - cpu) / 1e3 / REQUESTS,
          (threads.getThreadUserTime(loop) - user) / 1e3 / REQUESTS,
          (threads.getThreadAllocatedBytes(loop) - bytes) / REQUESTS);
    }
  }

  @Test
  void searchesBesideBulks() throws IOException {
    String item = "{\"index\":{\"_id\":\"1\"}}\n{\"body\":\"" + "court ".repeat(250) + "\"}\n";
    byte[] bulk = item.repeat(13_000).getBytes(UTF_8);
    var stop = new AtomicBoolean();
    var loading = CompletableFuture.supplyAsync(() -> megabytesPerSecond(bulk, stop));
    for (int round = 0; round < 3; round++) {
      long[] nanos = searchNanos(REQUESTS / 20);
      Arrays.sort(nanos);
      System.out.printf(
          "a search beside 20 MB bulks: p50 %.2f ms, p99.9 %.2f ms%n",
          nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 999 / 1000] / 1e6);
    }
    stop.set(true);
    System.out.printf("the bulks: %.0f MB/s on one connection%n", loading.join());
  }

  private long[] searchNanos(int count) throws IOException {
    long[] nanos = new long[count];
    for (int i = 0; i < count; i++) {
      long start = System.nanoTime();
      assertThat(served.client.call("POST /archive/_search", SEARCH).status()).isEqualTo(200);
      nanos[i] = System.nanoTime() - start;
    }
    return nanos;
  }

  private double megabytesPerSecond(byte[] bulk, AtomicBoolean stop) {
    try (var loader = served.connect()) {
      long start = System.nanoTime();
      long bytes = 0;
      for (; !stop.get(); bytes += bulk.length) {
        assertThat(loader.call("POST /archive/_bulk", bulk).status()).isEqualTo(200);
      }
      return bytes * 1e3 / (System.nanoTime() - start);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
