package quillstone.system.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;

/** One node's API, through the JDK's stock HTTP client. */
public record Http(String url) {
  public static final ObjectMapper JSON = new ObjectMapper();

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A response. */
  public record Reply(int status, String text) {
    public JsonNode json() {
      try {
        return JSON.readTree(text);
      } catch (IOException e) {
        throw new UncheckedIOException(text, e);
      }
    }

    public List<JsonNode> hits() {
      return json().required("hits").required("hits").valueStream().toList();
    }

    public List<String> ids() {
      return hits().stream().map(hit -> hit.get("_id").asText()).toList();
    }

    public boolean partial() {
      return json().required("coverage").required("partial").asBoolean();
    }
  }

  public Reply send(String method, String target, String body) {
    var request =
        HttpRequest.newBuilder(URI.create(url + target))
            .method(method, BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .timeout(Duration.ofMinutes(2))
            .build();
    var response = CLIENT.sendAsync(request, BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), response.body());
  }

  public Reply get(String target) {
    return send("GET", target, "");
  }

  public Reply post(String target, String body) {
    return send("POST", target, body);
  }

  /** Puts a document whose title and body are this text, with time to spare for a slow machine. */
  public Reply put(String id, String text) {
    return send(
        "PUT",
        "/archive/_doc/" + id + "?timeout=20s",
        JSON.createObjectNode().put("title", text).put("body", text).toString());
  }

  public Reply takedown(String id) {
    return post("/archive/_takedown/" + id + "?timeout=20s", "");
  }

  /** Finds up to 10,000 documents with any of these words. */
  public Reply match(String words, String timeout) {
    var body = JSON.createObjectNode().put("size", 10_000).put("timeout", timeout);
    body.putObject("query").putObject("match").put("body", words);
    return post("/archive/_search", body.toString());
  }

  /** The sum of a metric over all its labels. */
  public double metric(String name) {
    return get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
