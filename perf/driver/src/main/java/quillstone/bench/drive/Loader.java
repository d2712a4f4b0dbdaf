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
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
  private final TreeSet<Long> startsInFlight = new TreeSet<>();
  private long nextStart;
  private boolean resumed;
  private volatile boolean failed;

  public Loader(Target target, Corpus corpus, long documents, Share share, int batchSize) {
    this.target = target;
    this.corpus = corpus;
    this.documents = documents;
    this.share = share;
    this.batchSize = batchSize;
    this.nextStart = (long) share.index() * batchSize;
  }

  /** Leaves out the batches before this document, and accepts that later ones may be there. */
  public synchronized void resumeFrom(long number) {
    long stride = (long) share.count() * batchSize;
    nextStart += number / stride * stride;
    resumed = true;
  }

  /**
   * Returns once every document is acknowledged.
   *
   * @param progress hears after each batch below which number this driver has loaded all its own
   */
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
      long first = beginBatch();
      if (first >= documents) {
        return;
      }
      List<Long> batch =
          LongStream.range(first, Math.min(documents, first + batchSize)).boxed().toList();
      List<Long> left = send(batch, resumed);
      for (int tries = 0; !left.isEmpty(); tries++) {
        if (tries == MAX_TRIES) {
          throw new IOException("the cluster keeps refusing or timing out");
        }
        Thread.sleep(Math.min(MAX_BACKOFF_MILLIS, 50L << tries));
        left = send(left, true);
      }
      progress.accept(endBatch(first));
    }
  }

  private synchronized long beginBatch() {
    long start = nextStart;
    nextStart += (long) share.count() * batchSize;
    startsInFlight.add(start);
    return start;
  }

  private synchronized long endBatch(long start) {
    startsInFlight.remove(start);
    return Math.min(documents, startsInFlight.isEmpty() ? nextStart : startsInFlight.first());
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
