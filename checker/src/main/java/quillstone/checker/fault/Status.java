package quillstone.checker.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import quillstone.checker.load.Endpoint;

/** What the status endpoints of a cluster say. */
public record Status(Supplier<List<Endpoint>> nodes) {
  /** Generous, since it judges progress and not speed. */
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(4);

  private static final ObjectMapper JSON = new ObjectMapper();

  /** The cluster did not heal. */
  public static final class StuckException extends Exception {
    StuckException(String message) {
      super(message);
    }
  }

  /** Returns once every node is ready and sees every replica serving. */
  public void awaitHealthy() throws InterruptedException, StuckException {
    awaitEndOf(this::ailment);
  }

  /** Returns once the number of replicas on a node passes the test. */
  void awaitReplicas(String node, LongPredicate test) throws InterruptedException, StuckException {
    awaitEndOf(
        () -> {
          var shards = placement().values();
          long held = shards.stream().filter(nodes -> nodes.contains(node)).count();
          return !shards.isEmpty() && test.test(held)
              ? Optional.empty()
              : Optional.of(node + " holds " + held + " replicas");
        });
  }

  /** Returns once every shard is in three racks. */
  void awaitSpread(UnaryOperator<String> rackOf) throws InterruptedException, StuckException {
    awaitEndOf(
        () ->
            placement().entrySet().stream()
                .filter(shard -> shard.getValue().stream().map(rackOf).distinct().count() < 3)
                .findFirst()
                .map(shard -> "a shard is in fewer than three racks: " + shard));
  }

  private static void awaitEndOf(Supplier<Optional<String>> trouble)
      throws InterruptedException, StuckException {
    Instant deadline = Instant.now().plus(TIME_TO_HEAL);
    for (var ailment = trouble.get(); ailment.isPresent(); ailment = trouble.get()) {
      if (Instant.now().isAfter(deadline)) {
        throw new StuckException("Long after the faults ended, " + ailment.get());
      }
      Thread.sleep(200);
    }
  }

  private Optional<String> ailment() {
    for (Endpoint node : nodes.get()) {
      JsonNode health = get(node, "/_cluster/health");
      if (!health.path("status").asText().equals("green") || get(node, "/").isMissingNode()) {
        return Optional.of(node.url() + " is not ready, and says: " + health);
      }
    }
    return Optional.empty();
  }

  /** The nodes of each shard, according to the first node that answers. */
  public Map<Integer, Set<String>> placement() {
    var placement = new TreeMap<Integer, Set<String>>();
    for (JsonNode replica : getFromAny("/_cat/shards?format=json")) {
      placement
          .computeIfAbsent(replica.required("shard").asInt(), _ -> new TreeSet<>())
          .add(replica.required("node").asText());
    }
    return placement;
  }

  Optional<String> leader() {
    return getFromAny("/_cat/nodes?format=json")
        .valueStream()
        .filter(node -> node.path("cluster_manager").asText().equals("*"))
        .map(node -> node.required("name").asText())
        .findFirst();
  }

  private JsonNode getFromAny(String path) {
    return nodes.get().stream()
        .map(node -> get(node, path))
        .filter(answer -> !answer.isMissingNode())
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static JsonNode get(Endpoint node, String path) {
    var reply = node.send(new Endpoint.Call("GET", path, ""), Duration.ofSeconds(5));
    try {
      return reply.status() == 200 ? JSON.readTree(reply.body()) : MissingNode.getInstance();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
