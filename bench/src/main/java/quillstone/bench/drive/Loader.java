package quillstone.bench.drive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import quillstone.bench.cluster.Target;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Share;
import quillstone.client.Client;
import quillstone.client.Request;

/** Loads revision 0 of one driver's documents into an empty collection, by bulk requests. */
public final class Loader {
  private static final int MAX_TRIES = 30;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Set<Integer> PASSING_TROUBLE = Set.of(429, 500, 503, 504);
  private static final int CONFLICT = 409;

  private final Target target;
  private final Corpus corpus;
  private final long documents;
  private final Share share;
  private final int batchSize;
  private final AtomicLong nextBatch = new AtomicLong();
  private final AtomicLong loaded = new AtomicLong();
  private volatile boolean failed;

  public Loader(Target target, Corpus corpus, long documents, Share share, int batchSize) {
    this.target = target;
    this.corpus = corpus;
    this.documents = documents;
    this.share = share;
    this.batchSize = batchSize;
  }

  /** Returns once every document is acknowledged. Tells of progress after each batch. */
  public void load(int concurrency, LongConsumer progress)
      throws IOException, InterruptedException {
    Callable<Void> worker =
        () -> {
          try {
            work(progress);
            return null;
          } catch (IOException | RuntimeException e) {
            failed = true;
            throw e;
          }
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(concurrency)) {
      for (Future<Void> each : threads.invokeAll(Collections.nCopies(concurrency, worker))) {
        if (each.state() == Future.State.FAILED) {
          throw new IOException(
              "loading failed: " + each.exceptionNow().getMessage(), each.exceptionNow());
        }
      }
    }
  }

  private void work(LongConsumer progress) throws IOException, InterruptedException {
    while (!failed) {
      long first = (nextBatch.getAndIncrement() * share.count() + share.index()) * batchSize;
      if (first >= documents) {
        return;
      }
      List<Long> batch =
          LongStream.range(first, Math.min(documents, first + batchSize)).boxed().toList();
      List<Long> left = send(batch, false);
      for (int tries = 0; !left.isEmpty(); tries++) {
        if (tries == MAX_TRIES) {
          throw new IOException("the cluster keeps refusing or timing out");
        }
        Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 50L << tries));
        left = send(left, true);
      }
      progress.accept(loaded.addAndGet(batch.size()));
    }
  }

  /** Returns the documents to send again, which their external versions make safe. */
  private List<Long> send(List<Long> numbers, boolean again) throws IOException {
    var lines = new ByteArrayOutputStream(2048 * numbers.size());
    for (long number : numbers) {
      String action = "{\"index\":{\"version\":1,\"version_type\":\"external\",\"_id\":\"";
      lines.writeBytes((action + Corpus.id(number) + "\"}}\n").getBytes(US_ASCII));
      lines.writeBytes(corpus.source(number, 0));
      lines.write('\n');
    }
    Client client = target.client();
    String path = client.collectionPath() + "/_bulk?timeout=60s";
    var call = client.send(Request.write("POST", path, lines.toByteArray()).withTimeout(TIMEOUT));
    if (call.handle((answer, _) -> answer == null || PASSING_TROUBLE.contains(answer.status()))
        .join()) {
      return numbers;
    }
    JsonNode items = Target.ok(call).json().path("items");
    var left = new ArrayList<Long>();
    for (int i = 0; i < numbers.size(); i++) {
      JsonNode item = items.path(i).path("index");
      int status = item.path("status").asInt();
      if (PASSING_TROUBLE.contains(status)) {
        left.add(numbers.get(i));
      } else if (status == CONFLICT ? !again : status / 100 != 2) {
        throw new IOException((status == CONFLICT ? "the collection is not empty: " : "") + item);
      }
    }
    return left;
  }
}
