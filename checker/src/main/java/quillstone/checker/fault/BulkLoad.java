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

/**
 * Sends large bulks of documents that are costly to index, through several coordinators at once.
 */
final class BulkLoad {
  private static final int SENDERS = 3;
  private static final int DOCUMENTS = 200;
  private static final int WORDS = 5000;
  private static final Duration LENGTH = Duration.ofSeconds(8);
  private static final Duration PATIENCE = Duration.ofMinutes(6);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong acknowledged = new AtomicLong();

  /** Returns how it went, once every bulk has its answer. */
  String run(List<Endpoint> coordinators) {
    Instant end = Instant.now().plus(LENGTH);
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < SENDERS; i++) {
        Endpoint via = coordinators.get(i % coordinators.size());
        var bulk = new Endpoint.Call("POST", "/archive/_bulk", bulk(i));
        senders.execute(() -> sendUntil(end, via, bulk));
      }
    }
    return "of %,d large puts, %,d were acknowledged".formatted(sent.get(), acknowledged.get());
  }

  private void sendUntil(Instant end, Endpoint via, Endpoint.Call bulk) {
    do {
      sent.addAndGet(DOCUMENTS);
      try {
        var items = JSON.readTree(via.send(bulk, PATIENCE).body()).path("items");
        acknowledged.addAndGet(items.valueStream().filter(Status::isAcknowledged).count());
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    } while (Instant.now().isBefore(end));
  }

  /** Each word is another number. A sender always has the same ids, so the cluster stays small. */
  private static String bulk(int sender) {
    var random = new SplittableRandom(sender);
    var bulk = new StringBuilder();
    for (int i = 0; i < DOCUMENTS; i++) {
      bulk.append("{\"index\":{\"_id\":\"large-%d-%d\"}}\n{\"body\":\"".formatted(sender, i));
      random.ints(WORDS, 0, 10_000_000).forEach(word -> bulk.append(word).append(' '));
      bulk.append("\"}\n");
    }
    return bulk.toString();
  }
}
