package quillstone.checker.fault;

import static java.util.stream.Collectors.joining;
import static quillstone.checker.history.Promise.ERASURE;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import quillstone.checker.fault.Status.StuckException;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;

/** Takes documents down while a disk that has some of them is away, and follows their receipts. */
final class AbsentHolder {
  private static final int DOCUMENTS = 32;

  private final Status status;
  private final String node;
  private final Consumer<Event> history;
  private final Map<String, Integer> shardById = new TreeMap<>();
  private final Set<Integer> shardsOfNode = new HashSet<>();

  /** Puts the documents. The node must still be up. */
  AbsentHolder(
      Status status, String node, Map<Integer, Set<String>> placement, Consumer<Event> history)
      throws InterruptedException, StuckException {
    this.status = status;
    this.node = node;
    this.history = history;
    note(placement);
    String word = "sealed" + System.currentTimeMillis();
    status.awaitBulk(
        IntStream.range(0, DOCUMENTS)
            .mapToObj(
                i ->
                    "{\"index\":{\"_id\":\"%1$s-%2$d\"}}\n{\"title\":\"%1$s\"}\n"
                        .formatted(word, i))
            .collect(joining()));
    String search = "/archive/_search?timeout=4s&size=%d&q=title:%s".formatted(DOCUMENTS, word);
    Status.awaitEndOf(
        () -> {
          for (JsonNode hit : status.getFromAny(search).at("/hits/hits")) {
            shardById.put(hit.required("_id").asText(), hit.required("_shard").asInt());
          }
          return shardById.size() < DOCUMENTS
              ? Optional.of("a search finds only " + shardById.keySet())
              : Optional.empty();
        });
  }

  /** Replicas may go on moving to the node until it is drained. */
  void note(Map<Integer, Set<String>> placement) {
    placement.forEach(
        (shard, holders) -> {
          if (holders.contains(node)) {
            shardsOfNode.add(shard);
          }
        });
  }

  /** Returns once the receipts of the node's shards name it, and all others say erased. */
  void takeDown() throws InterruptedException, StuckException {
    status.awaitBulk(
        shardById.keySet().stream()
            .map("{\"takedown\":{\"_id\":\"%s\"}}\n"::formatted)
            .collect(joining()));
    awaitReceipts(false, "says erased", AbsentHolder::isErased);
    awaitReceipts(
        true,
        "names " + node,
        receipt -> {
          if (isErased(receipt)) {
            history.accept(new Breach(ERASURE, node + " is away with the text of " + receipt));
            return true;
          }
          return receipt.path("unreached").valueStream().anyMatch(n -> n.asText().equals(node));
        });
  }

  /** For once the node is back. */
  void awaitErasure() throws InterruptedException, StuckException {
    awaitReceipts(true, "says erased", AbsentHolder::isErased);
  }

  private static boolean isErased(JsonNode receipt) {
    return receipt.hasNonNull("erased");
  }

  private void awaitReceipts(boolean onNode, String what, Predicate<JsonNode> test)
      throws InterruptedException, StuckException {
    Status.awaitEndOf(
        () ->
            shardById.entrySet().stream()
                .filter(document -> shardsOfNode.contains(document.getValue()) == onNode)
                .map(document -> status.getFromAny("/archive/_takedown/" + document.getKey()))
                .filter(test.negate())
                .findFirst()
                .map(receipt -> "a receipt never " + what + ": " + receipt));
  }
}
