package quillstone.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Request;
import quillstone.client.Response;

/** Sends puts in bulks, several at once, and repeats those that the cluster could not take. */
public final class BulkSender implements AutoCloseable {
  public static final int BULK_ACTIONS = 1_000;
  public static final int TOO_LARGE = 413;

  /** A proxy's refusal is not JSON. */
  public static final String TOO_LARGE_REASON =
      "it is more than the node, or a proxy before it, takes in one request (status 413)";

  private static final int TAKEN_DOWN = 410;
  private static final int OUTCOME_UNKNOWN = 500;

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

  private record Item(String lines, String place, Listener listener, boolean mayBeStored) {
    Item after(int status) {
      return new Item(lines, place, listener, mayBeStored || status == OUTCOME_UNKNOWN);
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
    lanes.add(id, new Item(lines, place, listener, false), lines.length());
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
    try {
      Request bulk = bulk(client, items.stream().map(Item::lines).collect(joining()));
      response = client.sendPatiently(bulk.withTimeout(longestSilence)).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoAnswerException silence) {
        throw new IOException(
            "a bulk got no answer, so run this again: " + silence.getMessage(), e);
      }
      throw e;
    }
    if (response.isGatewayFailure()) {
      // The node may still be at work on it, and it would then overtake later lines.
      throw new IOException(
          "a bulk got no answer, so run this again: " + Connection.reason(response));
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
}
