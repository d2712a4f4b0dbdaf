package quillstone.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Request;
import quillstone.client.Response;

/**
 * Sends puts in bulks, several at once, and repeats those that the cluster could not take.
 *
 * <p>A bulk with no answer is sent again too. Its first copy may still land, which changes nothing
 * unless one of its ids is given other content. So that alone stops the load.
 */
public final class BulkSender implements AutoCloseable {
  public static final int BULK_ACTIONS = 1_000;
  public static final int TOO_LARGE = 413;

  /** A proxy's refusal is not JSON. */
  public static final String TOO_LARGE_REASON =
      "it is more than the node, or a proxy before it, takes in one request (status 413)";

  private static final int TAKEN_DOWN = 410;
  private static final int OUTCOME_UNKNOWN = 500;

  /** More would rather show that the bulk itself breaks its connections. */
  private static final int MAX_UNANSWERED = 3;

  private static final Request PROBE = Request.read("/").withTimeout(Duration.ofSeconds(5));

  /** What an id had before its put. */
  public enum Earlier {
    NOTHING,
    DOCUMENT,
    /** It had a document, which an earlier try of the same put may have stored. */
    UNKNOWN
  }

  /** Is told of an acknowledged put, on any thread. */
  public interface Listener {
    void stored(@Nullable String index, Earlier earlier) throws IOException, InterruptedException;
  }

  private record Item(
      String id,
      String lines,
      String place,
      Listener listener,
      boolean mayBeStored,
      int unanswered) {
    Item after(int status) {
      return new Item(
          id, lines, place, listener, mayBeStored || status == OUTCOME_UNKNOWN, unanswered);
    }

    Item afterNoAnswer() {
      return new Item(id, lines, place, listener, true, unanswered + 1);
    }

    UUID digest() {
      return UUID.nameUUIDFromBytes(lines.getBytes(UTF_8));
    }

    Earlier earlier(JsonNode result) {
      if (!result.path("result").asText().equals("updated")) {
        return Earlier.NOTHING;
      }
      return mayBeStored ? Earlier.UNKNOWN : Earlier.DOCUMENT;
    }
  }

  private final Client client;
  private final Tally tally;
  private final Duration longestSilence;
  private final Lanes<Item> lanes = new Lanes<>(BULK_ACTIONS, this::deliver);

  /** By id, the digest of each put that a frozen node or a proxy may still hold. */
  private final Map<String, UUID> held = new ConcurrentHashMap<>();

  public BulkSender(Client client, Tally tally) {
    this(client, tally, Patience.LIMIT);
  }

  BulkSender(Client client, Tally tally, Duration longestSilence) {
    this.longestSilence = longestSilence;
    this.client = client;
    this.tally = tally;
  }

  /** The request that carries the lines of some actions. */
  public static Request bulk(Client client, String lines) {
    return Request.write(
        "POST", client.collectionPath() + "/_bulk?timeout=20s", lines.getBytes(UTF_8));
  }

  /** What to send in place of a request that is too large, perhaps for a proxy. */
  public static <T> List<List<T>> halves(List<T> items) {
    int middle = items.size() / 2;
    return List.of(items.subList(0, middle), items.subList(middle, items.size()));
  }

  /** Queues a put of a source that is on one line. The place names it in a message. */
  public void put(
      String id, @Nullable String routing, String source, String place, Listener listener)
      throws IOException {
    var action = JsonNodeFactory.instance.objectNode();
    var options = action.putObject("index").put("_id", id);
    if (routing != null) {
      options.put("routing", routing);
    }
    String lines = action + "\n" + source + "\n";
    lanes.add(id, new Item(id, lines, place, listener, false, 0), lines.length());
  }

  /** Sends the puts of this id now, and waits for their answers. */
  public void await(String id) throws IOException {
    lanes.deliverNow(id);
  }

  /** Sends the rest, and waits for every answer. */
  @Override
  public void close() throws IOException {
    lanes.close();
  }

  private void deliver(List<Item> all) throws IOException, InterruptedException {
    for (Item item : all) {
      UUID earlier = held.get(item.id);
      if (earlier != null && !earlier.equals(item.digest())) {
        throw new IOException(
            "%s: a bulk with an earlier record of this id got no answer, and could yet undo this one. Run this again once every coordinator answers, or has been stopped"
                .formatted(item.place));
      }
    }
    var patience = new Patience();
    for (List<Item> items = all; !items.isEmpty(); ) {
      List<Item> left = attempt(items);
      if (left.size() < items.size()) {
        patience.progressed();
      }
      if (!left.isEmpty()) {
        patience.pause("the cluster has not taken " + left.getFirst().place);
      }
      items = left;
    }
  }

  /** Returns the items to send again. */
  private List<Item> attempt(List<Item> items) throws IOException, InterruptedException {
    Response response;
    long startNanos = System.nanoTime();
    try {
      Request bulk = bulk(client, items.stream().map(Item::lines).collect(joining()));
      response = client.sendPatiently(bulk.withTimeout(longestSilence)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoAnswerException failure) {
        return after(failure, items, System.nanoTime() - startNanos >= longestSilence.toNanos());
      }
      throw e;
    }
    if (response.isGatewayFailure()) {
      return unanswered(items, Connection.reason(response), /* mayBeHeld= */ true);
    }
    if (Patience.isPassing(response.status())) {
      return items.stream().map(item -> item.after(response.status())).toList();
    }
    if (response.status() == TOO_LARGE && items.size() > 1) {
      var again = new ArrayList<Item>();
      for (List<Item> half : halves(items)) {
        again.addAll(attempt(half));
      }
      return again;
    }
    if (response.status() == TOO_LARGE) {
      tally.failed(items.getFirst().place, TOO_LARGE_REASON);
      return List.of();
    }
    JsonNode results = Connection.expectOk(response).path("items");
    var again = new ArrayList<Item>();
    for (int i = 0; i < items.size(); i++) {
      JsonNode result = results.path(i).elements().next();
      int status = result.path("status").asInt();
      if (Patience.isPassing(status)) {
        again.add(items.get(i).after(status));
      } else if (status == TAKEN_DOWN) {
        tally.skippedTakenDown(1);
      } else if (result.has("error")) {
        tally.failed(items.get(i).place, Connection.reason(status, result));
      } else {
        items
            .get(i)
            .listener
            .stored(result.path("_index").textValue(), items.get(i).earlier(result));
      }
    }
    return again;
  }

  private List<Item> after(NoAnswerException failure, List<Item> items, boolean silent)
      throws IOException {
    String reason = String.valueOf(failure.getMessage());
    if (silent && failureOf(client.send(PROBE)) != null) {
      throw noAnswer(reason);
    }
    return failure.sent() ? unanswered(items, reason, silent || !isGone(failure)) : items;
  }

  private List<Item> unanswered(List<Item> items, String reason, boolean mayBeHeld)
      throws IOException {
    if (items.stream().anyMatch(item -> item.unanswered + 1 >= MAX_UNANSWERED)) {
      throw noAnswer(reason);
    }
    if (mayBeHeld) {
      items.forEach(item -> held.put(item.id, item.digest()));
    }
    return items.stream().map(Item::afterNoAnswer).toList();
  }

  /** Whether nothing listens there now. A process that is dying may still take a connection. */
  private boolean isGone(NoAnswerException failure) {
    return failure.coordinator().stream()
        .flatMap(coordinator -> IntStream.generate(() -> coordinator).limit(MAX_UNANSWERED))
        .anyMatch(
            coordinator ->
                failureOf(client.sendTo(coordinator, PROBE)) instanceof NoAnswerException probe
                    && !probe.sent());
  }

  private static @Nullable Throwable failureOf(CompletableFuture<Response> call) {
    return call.handle((_, failure) -> failure).join();
  }

  private static IOException noAnswer(String reason) {
    return new IOException("a bulk got no answer, so run this again: " + reason);
  }
}
