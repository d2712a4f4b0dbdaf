package quillstone.checker.fault;

import static java.util.stream.Collectors.joining;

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
import java.util.stream.IntStream;
import quillstone.checker.load.Endpoint;
import quillstone.checker.load.IndexChanges;

/** What some nodes say of their cluster, and whether they serve. */
public record Status(Supplier<List<Endpoint>> nodes) {
  /** Generous, since it judges progress and not speed. */
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(4);

  private static final ObjectMapper JSON = new ObjectMapper();

  /** The cluster did not heal, or did not serve when it should. */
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

  /** Returns once one search has covered every shard. */
  void awaitCompleteSearch() throws InterruptedException, StuckException {
    var search = new Endpoint.Call("GET", "/archive/_search?q=probe&timeout=2s", "");
    awaitEndOf(
        () -> {
          JsonNode coverage = askAny(search).path("coverage");
          return coverage.path("partial").asBoolean(true)
              ? Optional.of("no search is complete: " + coverage)
              : Optional.empty();
        });
  }

  /** Returns once one bulk is acknowledged that has writes for nearly every shard. */
  void awaitAcknowledgedWrites(int shards) throws InterruptedException, StuckException {
    // A delete of an absent id is a full write.
    awaitBulk(
        IntStream.range(0, 4 * shards)
            .mapToObj("{\"delete\":{\"_id\":\"probe-%d\"}}\n"::formatted)
            .collect(joining()));
  }

  /** Sends a bulk until every action in it is acknowledged. */
  void awaitBulk(String actions) throws InterruptedException, StuckException {
    var bulk = new Endpoint.Call("POST", "/archive/_bulk", actions);
    awaitEndOf(
        () -> {
          JsonNode items = askAny(bulk).path("items");
          return !items.isEmpty() && items.valueStream().allMatch(Status::isAcknowledged)
              ? Optional.empty()
              : Optional.of("no bulk is acknowledged whole");
        });
  }

  /** Sends a request until a node answers it with 200. */
  void awaitAccepted(Endpoint.Call call) throws InterruptedException, StuckException {
    awaitEndOf(
        () ->
            askAny(call).isMissingNode()
                ? Optional.of("no node accepts " + call)
                : Optional.empty());
  }

  static boolean isAcknowledged(JsonNode item) {
    int status = item.elements().next().path("status").asInt();
    return status == 200 || status == 201 || (status == 404 && item.has("delete"));
  }

  static void awaitEndOf(Supplier<Optional<String>> trouble)
      throws InterruptedException, StuckException {
    Instant deadline = Instant.now().plus(TIME_TO_HEAL);
    for (var ailment = trouble.get(); ailment.isPresent(); ailment = trouble.get()) {
      if (Instant.now().isAfter(deadline)) {
        throw new StuckException(
            "After %d minutes, %s".formatted(TIME_TO_HEAL.toMinutes(), ailment.get()));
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
      if (replica.path("index").asText().startsWith(IndexChanges.PREFIX)) {
        continue;
      }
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

  JsonNode getFromAny(String path) {
    return askAny(new Endpoint.Call("GET", path, ""));
  }

  /** The first 200 that a node gives, or a missing node. */
  JsonNode askAny(Endpoint.Call call) {
    return nodes.get().stream()
        .map(node -> ask(node, call))
        .filter(answer -> !answer.isMissingNode())
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static JsonNode get(Endpoint node, String path) {
    return ask(node, new Endpoint.Call("GET", path, ""));
  }

  private static JsonNode ask(Endpoint node, Endpoint.Call call) {
    var reply = node.send(call, Duration.ofSeconds(5));
    try {
      return reply.status() == 200 ? JSON.readTree(reply.body()) : MissingNode.getInstance();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
