package quillstone.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/** A server's answer, whatever its status. */
public record Response(int status, byte[] body) {
  /** A stored document may have a longer string than Jackson reads by default. */
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  /** Whether the status is 2xx. */
  public boolean ok() {
    return status / 100 == 2;
  }

  /** Whether a proxy says that the node failed or gave no answer. No node sends 502 or 504. */
  public boolean isGatewayFailure() {
    return status == 502 || status == 504;
  }

  /** Whether it, or an item of its bulk, seems to have a status of 500 or more. */
  boolean hasServerError() {
    return status >= 500 || new String(body, ISO_8859_1).contains("\"status\":50");
  }

  /**
   * Whether the body is the API's own error, or its answer about one document. A proxy or a load
   * balancer in between can send any status, but not such a body.
   */
  boolean isFromCluster() {
    try {
      JsonNode fields = JSON.readTree(body);
      return fields.has("_id")
          || (fields.at("/error/type").isTextual() && fields.path("status").asInt() == status);
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether the node has not read the request, and is making progress with those before it. */
  boolean isStillQueued() {
    try {
      return status == Call.TOO_MANY_REQUESTS
          && JSON.readTree(body).at("/error/type").asText().equals("still_queued_exception");
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether the node, having been held up, refused only because its client might have gone. */
  boolean doubtsItsClient() {
    return status == Call.TOO_MANY_REQUESTS && text().contains("its client may have given up");
  }

  /** Of the answer to a bulk of one takedown, the answer that it would have got by itself. */
  Response ofOnlyTakedown() {
    try {
      JsonNode whole = JSON.readTree(body);
      // A bulk that fails once its answer has begun has its error in a 200.
      JsonNode result = whole.has("items") ? whole.at("/items/0/takedown") : whole;
      return ok() && result.path("status").isInt()
          ? new Response(result.get("status").asInt(), JSON.writeValueAsBytes(result))
          : this;
    } catch (IOException _) {
      return this;
    }
  }

  /** Whether it says which shards a search covered, as does a refusal for lack of some. */
  public boolean hasCoverage() {
    try {
      return JSON.readTree(body).has("coverage");
    } catch (IOException _) {
      return false;
    }
  }

  /** The cluster's deadline for a search that names none, which a 429 may give. */
  Optional<Duration> defaultTimeout() {
    try {
      long millis = JSON.readTree(body).path("default_timeout_millis").asLong();
      return millis > 0 ? Optional.of(Duration.ofMillis(millis)) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  public String text() {
    return new String(body, UTF_8);
  }

  public JsonNode json() {
    try {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException("the answer with status " + status + " is not JSON", e);
    }
  }
}
