package quillstone.checker.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import quillstone.checker.load.Endpoint;

/** Sends large bulks through several coordinators at once. */
final class BulkLoad {
  private static final int SENDERS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(6);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String name;
  private final int documents;
  private final int words;
  private final Duration length;
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong acknowledged = new AtomicLong();

  private BulkLoad(String name, int documents, int words, Duration length) {
    this.name = name;
    this.documents = documents;
    this.words = words;
    this.length = length;
  }

  /** Documents that are costly to index, for 8 s. */
  static BulkLoad costly() {
    return new BulkLoad("large", 200, 5000, Duration.ofSeconds(8));
  }

  /** Enough documents for every node to flush, and too few bytes for it to commit at once. */
  static BulkLoad fillingSmallSegments() {
    return new BulkLoad("small", 8000, 3, Duration.ZERO);
  }

  /** Returns how it went, once every bulk has its answer. */
  String run(List<Endpoint> coordinators) {
    Instant end = Instant.now().plus(length);
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < SENDERS; i++) {
        Endpoint via = coordinators.get(i % coordinators.size());
        var bulk = new Endpoint.Call("POST", "/archive/_bulk", bulk(i));
        senders.execute(() -> sendUntil(end, via, bulk));
      }
    }
    return "of %,d %s puts, %,d were acknowledged".formatted(sent.get(), name, acknowledged.get());
  }

  private void sendUntil(Instant end, Endpoint via, Endpoint.Call bulk) {
    do {
      sent.addAndGet(documents);
      try {
        var items = JSON.readTree(via.send(bulk, PATIENCE).body()).path("items");
        acknowledged.addAndGet(items.valueStream().filter(Status::isAcknowledged).count());
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    } while (Instant.now().isBefore(end));
  }

  /** Each word is another number. A sender always has the same ids, so the cluster stays small. */
  private String bulk(int sender) {
    var random = new SplittableRandom(sender);
    var bulk = new StringBuilder();
    for (int i = 0; i < documents; i++) {
      bulk.append("{\"index\":{\"_id\":\"%s-%d-%d\"}}\n{\"body\":\"".formatted(name, sender, i));
      random.ints(words, 0, 10_000_000).forEach(word -> bulk.append(word).append(' '));
      bulk.append("\"}\n");
    }
    return bulk.toString();
  }
}
