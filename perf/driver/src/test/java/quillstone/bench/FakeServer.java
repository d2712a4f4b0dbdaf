package quillstone.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import quillstone.bench.testing.PlainLucene;

/** A server of two shards that is honest until it is given a flaw. It has one thread. */
final class FakeServer implements AutoCloseable {
  enum Flaw {
    NONE,
    IGNORES_TAKEDOWNS,
    IGNORES_DELETES,
    KEEPS_OLD_VERSIONS,
    LOSES_PUTS,
    WRITES_WHAT_IT_REFUSES,
    WRONG_TITLES,
    WORST_FIRST,
    HIDES_A_MISSING_SHARD,
    DROPS_THE_BEST_HIT,
    COUNTS_ONE_TOO_MANY,
    ADMITS_A_MISSING_SHARD
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  private record Reply(int status, String body) {
    static final Reply OK = new Reply(200, "{}");
  }

  final List<String> faultRequests = new CopyOnWriteArrayList<>();
  final List<String> searchTargets = new CopyOnWriteArrayList<>();
  volatile Flaw flaw = Flaw.NONE;
  volatile boolean posesAsOpenSearch;

  private final HttpServer http;
  private final PlainLucene index = new PlainLucene();
  private final Set<String> known = new HashSet<>();
  private long searches;

  FakeServer() throws IOException {
    http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    http.createContext("/", this::handle);
    http.start();
  }

  String url() {
    return "http://127.0.0.1:" + http.getAddress().getPort();
  }

  @Override
  public void close() {
    http.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    Reply reply = reply(exchange, exchange.getRequestBody().readAllBytes());
    byte[] body = reply.body().getBytes(UTF_8);
    exchange.sendResponseHeaders(reply.status(), body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private Reply reply(HttpExchange exchange, byte[] body) throws IOException {
    String uri = exchange.getRequestURI().toString();
    String path = exchange.getRequestURI().getPath();
    String last = path.substring(path.lastIndexOf('/') + 1);
    if (path.contains("/_takedown/")) {
      return delete(last, Flaw.IGNORES_TAKEDOWNS);
    } else if (path.contains("/_doc/")) {
      return exchange.getRequestMethod().equals("DELETE")
          ? delete(last, Flaw.IGNORES_DELETES)
          : put(last, Integer.parseInt(uri.substring(uri.lastIndexOf('=') + 1)), body);
    }
    return switch (last) {
      case "_search" -> {
        searchTargets.add(uri);
        yield search(body, uri.contains("dfs_query_then_fetch"));
      }
      case "_bulk" -> bulk(new String(body, UTF_8).lines().iterator());
      case "health" -> new Reply(200, "{\"number_of_nodes\":1}");
      case "nodes" ->
          new Reply(200, "[{\"name\":\"n1\",\"rack\":\"r1\",\"http\":\"" + url() + "\"}]");
      case "metrics" -> new Reply(200, "quillstone_search_hedges_total " + searches + ".0\n");
      case "_faults" -> {
        faultRequests.add(exchange.getRequestMethod() + new String(body, UTF_8));
        yield Reply.OK;
      }
      default -> Reply.OK;
    };
  }

  private Reply delete(String id, Flaw ignoredUnder) throws IOException {
    if (flaw != ignoredUnder) {
      index.delete(id);
    }
    return Reply.OK;
  }

  private Reply put(String id, int version, byte[] source) throws IOException {
    if (flaw == Flaw.LOSES_PUTS) {
      index.delete(id);
    } else if (known.add(id) || flaw != Flaw.KEEPS_OLD_VERSIONS) {
      index.put(id, version, source);
    }
    return flaw == Flaw.WRITES_WHAT_IT_REFUSES ? new Reply(429, "{}") : Reply.OK;
  }

  private Reply bulk(Iterator<String> lines) throws IOException {
    ObjectNode answer = JSON.createObjectNode();
    ArrayNode items = answer.putArray("items");
    while (lines.hasNext()) {
      String id = JSON.readTree(lines.next()).at("/index/_id").asText();
      byte[] source = lines.next().getBytes(UTF_8);
      int status = known.contains(id) ? 409 : put(id, 1, source).status();
      items.addObject().putObject("index").put("status", status);
    }
    return new Reply(200, answer.toString());
  }

  private Reply search(byte[] request, boolean freshStatistics) throws IOException {
    searches++;
    if (freshStatistics) {
      index.purge();
    }
    index.refresh();
    ObjectNode answer = index.search(request, flaw == Flaw.DROPS_THE_BEST_HIT ? 21 : 20);
    spoil(answer);
    boolean admits = flaw == Flaw.ADMITS_A_MISSING_SHARD;
    boolean lacks = admits || flaw == Flaw.HIDES_A_MISSING_SHARD;
    answer.put("timed_out", admits);
    ObjectNode shards = answer.putObject("_shards").put("total", 2);
    shards.put("successful", admits ? 1 : 2).put("failed", admits ? 1 : 0);
    if (!posesAsOpenSearch) {
      ObjectNode coverage = answer.putObject("coverage").put("partial", admits);
      coverage.put("covered", lacks ? "0" : "0-1").put("missing", lacks ? "1" : "");
    }
    return new Reply(200, answer.toString());
  }

  private void spoil(ObjectNode answer) {
    ArrayNode hits = answer.withArray("/hits/hits");
    switch (flaw) {
      case DROPS_THE_BEST_HIT -> hits.remove(0);
      case WORST_FIRST -> {
        List<JsonNode> reversed = hits.valueStream().toList().reversed();
        hits.removeAll().addAll(reversed);
      }
      case WRONG_TITLES -> hits.forEach(hit -> hit.withObject("/_source").put("title", "!"));
      case COUNTS_ONE_TOO_MANY -> {
        ObjectNode total = answer.withObject("/hits/total");
        total.put("value", total.path("value").asInt() + 1);
      }
      default -> {}
    }
  }
}
