package quillstone.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Request;
import quillstone.client.Response;

/**
 * Sends actions in bulks, several at once, and repeats those that the cluster could not take.
 *
 * <p>Actions on one id keep their order: an id always uses the same lane, a lane has one bulk out
 * at a time, and no bulk names an id twice.
 */
public final class BulkSender implements AutoCloseable {
  private static final int LANES = 12;
  private static final int BULK_ACTIONS = 1_000;
  private static final int BULK_CHARS = 2 << 20;

  private static final int TAKEN_DOWN = 410;

  /** A node that is full of other bulks leaves this one unread, and its timeout has not begun. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  private static final Executor OWN_THREAD = Thread::startVirtualThread;

  private record Item(String lines, String place) {}

  private static final class Lane {
    final Map<String, Item> waiting = new LinkedHashMap<>();
    long chars;
    CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);
  }

  private final Client client;
  private final Tally tally;
  private final List<Lane> lanes = new ArrayList<>();

  public BulkSender(Client client, Tally tally) {
    this.client = client;
    this.tally = tally;
    for (int i = 0; i < LANES; i++) {
      lanes.add(new Lane());
    }
  }

  /** Queues an action's lines. The place names it in a message. */
  public void add(String id, String lines, String place) throws IOException {
    Lane lane = lanes.get(Math.floorMod(id.hashCode(), LANES));
    if (lane.waiting.containsKey(id)
        || lane.waiting.size() == BULK_ACTIONS
        || lane.chars + lines.length() > BULK_CHARS) {
      flush(lane);
    }
    lane.waiting.put(id, new Item(lines, place));
    lane.chars += lines.length();
  }

  /** Sends the rest, and waits for every answer. */
  @Override
  public void close() throws IOException {
    if (lanes.stream().noneMatch(lane -> lane.sending.isCompletedExceptionally())) {
      for (Lane lane : lanes) {
        flush(lane);
      }
    }
    for (Lane lane : lanes) {
      await(lane);
    }
  }

  private static void await(Lane lane) throws IOException {
    try {
      lane.sending.join();
    } catch (CompletionException e) {
      // A new exception each time, since close() meets a failure that add() has thrown already.
      throw e.getCause() instanceof NoAnswerException silence
          ? new IOException("a bulk got no answer, so run this again: " + silence.getMessage(), e)
          : new IOException(requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  private void flush(Lane lane) throws IOException {
    await(lane);
    List<Item> items = List.copyOf(lane.waiting.values());
    lane.waiting.clear();
    lane.chars = 0;
    lane.sending = CompletableFuture.runAsync(() -> deliver(items), OWN_THREAD);
  }

  private void deliver(List<Item> all) {
    var patience = new Patience();
    try {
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
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** Returns the items to send again. */
  private List<Item> attempt(List<Item> items) throws IOException {
    byte[] body = items.stream().map(Item::lines).collect(joining()).getBytes(UTF_8);
    Response response =
        client
            .send(
                Request.write("POST", client.collectionPath() + "/_bulk?timeout=20s", body)
                    .withTimeout(LONGEST_WAIT))
            .join();
    if (Patience.isPassing(response.status())) {
      return items;
    }
    JsonNode results = Connection.expectOk(response).path("items");
    var again = new ArrayList<Item>();
    for (int i = 0; i < items.size(); i++) {
      JsonNode result = results.path(i).elements().next();
      int status = result.path("status").asInt();
      if (Patience.isPassing(status)) {
        again.add(items.get(i));
      } else if (status == TAKEN_DOWN) {
        tally.skippedTakenDown(1);
      } else if (result.has("error")) {
        tally.failed(items.get(i).place, Connection.reason(status, result));
      } else {
        tally.done(1);
        if (!result.path("was_live").asBoolean(true)) {
          tally.hadNoDocument(items.get(i).place, result.path("_id").asText());
        }
      }
    }
    return again;
  }
}
