package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import quillstone.system.harness.Http;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.JsonCalls;

/** One sequence's share of a cluster. In a request, {@code @a} stands for its own name "a". */
final class Namespace implements AutoCloseable {
  static final String MAPPINGS =
      "'mappings':{'properties':{'n':{'type':'long'},'kind':{'type':'keyword'},'note':{'type':'text'}}}";

  private static final AtomicInteger COUNT = new AtomicInteger();

  private final String prefix;
  private final BiFunction<String, String, Reply> cluster;

  Namespace(String prefix, BiFunction<String, String, Reply> cluster) {
    this.prefix = prefix;
    this.cluster = cluster;
  }

  static String newPrefix() {
    return "s" + COUNT.incrementAndGet() + "-";
  }

  /** Gives a slow machine time, wherever the call takes a timeout and has none. */
  static Reply sendPatiently(Http node, String call, String body) {
    if (!call.matches("GET /[^/]*|.*/_tasks/.*|.*timeout=.*")) {
      return new JsonCalls(node).send(call, body);
    }
    String[] parts = call.split(" ", 2);
    return node.send(parts[0], parts[1], JsonCalls.json(body));
  }

  String expand(String text) {
    return text.replace("@", prefix);
  }

  Reply send(String call, String body) {
    Reply reply = cluster.apply(expand(call), expand(body));
    return new Reply(reply.status(), reply.text().replace(prefix, ""));
  }

  JsonNode ok(String call, String body) {
    Reply reply = send(call, body);
    assertThat(reply.status()).as("%s: %s", call, reply.text()).isBetween(200, 201);
    return reply.json();
  }

  /** By index and id, the {@code n} of each document that a search finds. */
  Map<String, Map<Integer, Long>> documents() {
    var found = new TreeMap<String, Map<Integer, Long>>();
    JsonNode answer = ok("POST /@*/_search?allow_partial_search_results=false", "{'size':1000}");
    for (JsonNode hit : answer.at("/hits/hits")) {
      found
          .computeIfAbsent(hit.get("_index").asText(), _ -> new TreeMap<>())
          .put(hit.get("_id").asInt(), hit.at("/_source/n").asLong());
    }
    return found;
  }

  static String brief(Reply reply) {
    return (reply.status() + " " + reply.json().at("/error/reason").asText()).strip();
  }

  @Override
  public void close() {
    var _ = send("DELETE /@*?lineage=separate", "");
  }
}
