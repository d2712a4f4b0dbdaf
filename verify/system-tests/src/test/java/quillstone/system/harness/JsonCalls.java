package quillstone.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Patient requests, as a method and a target, whose JSON is written with single quotes. */
public record JsonCalls(Http http) {
  public static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  public Http.Reply send(String call, String body) {
    String[] parts = call.split(" ", 2);
    return http.send(
        parts[0], parts[1] + (call.contains("?") ? "&" : "?") + "timeout=1m", json(body));
  }

  public JsonNode ok(String call, String body) {
    Http.Reply reply = send(call, body);
    assertThat(reply.status()).as(reply.text()).isBetween(200, 201);
    return reply.json();
  }

  /** The hits of a search that every shard has answered. */
  public List<String> ids(String index, String body) {
    return ok("POST /" + index + "/_search?allow_partial_search_results=false", body)
        .at("/hits/hits")
        .findValuesAsText("_id");
  }
}
