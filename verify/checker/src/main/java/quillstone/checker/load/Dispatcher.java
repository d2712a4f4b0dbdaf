package quillstone.checker.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.checker.history.Event;
import quillstone.checker.load.Clients.Answered;
import quillstone.checker.load.Endpoint.Call;

/**
 * Sends the requests about indices other than the main one, each to any coordinator, and none while
 * the load may not write. Thread-safe.
 */
record Dispatcher(
    Supplier<List<Endpoint>> coordinators,
    BooleanSupplier mayWrite,
    BooleanSupplier running,
    Consumer<Event> history) {
  private static final ObjectMapper JSON = new ObjectMapper();

  boolean goesOn() {
    return running.getAsBoolean();
  }

  Answered send(Call call, SplittableRandom random) {
    List<Endpoint> open = coordinators.get().stream().filter(Endpoint::hasRoom).toList();
    if (open.isEmpty() || !mayWrite.getAsBoolean()) {
      return new Answered(Event.NOT_SENT, MissingNode.getInstance());
    }
    Endpoint.Reply reply = open.get(random.nextInt(open.size())).send(call, Event.PATIENCE);
    try {
      return new Answered(reply.status(), JSON.readTree(reply.body()));
    } catch (JsonProcessingException notJson) {
      history.accept(new Event.Garbled(0, notJson.toString(), reply.body()));
      return new Answered(Event.NO_REPLY, MissingNode.getInstance());
    }
  }

  /** False if the answer is to a change of indices that has yet to reach every shard. */
  static boolean isAcknowledged(JsonNode body) {
    return body.path("acknowledged").asBoolean(true)
        && body.path("shards_acknowledged").asBoolean(true);
  }

  static void pause(int longestMillis, SplittableRandom random) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(random.nextInt(longestMillis)));
  }
}
