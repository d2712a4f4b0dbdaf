package quillstone.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A refusal in OpenSearch's error shape. The reason tells the client what to fix. */
public final class ApiException extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(ApiException.class);

  private final int status;
  private final String type;

  public ApiException(int status, String type, String reason) {
    super(reason, null, false, false);
    this.status = status;
    this.type = type;
  }

  /** What the client is told of any failure. One that nobody foresaw is logged, and is a 500. */
  public static ApiException of(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof ApiException refusal) {
      return refusal;
    }
    LOG.error("A request failed", failure);
    return new ApiException(500, "internal_error", "the request failed: see this node's log");
  }

  public static ApiException badRequest(String reason) {
    return new ApiException(400, "illegal_argument_exception", reason);
  }

  /** A request's JSON, or a query in it, does not have the expected form. */
  public static ApiException malformed(String reason) {
    return new ApiException(400, "parsing_exception", reason);
  }

  public static ApiException tooLarge(String what, long limitBytes) {
    return new ApiException(
        413, "content_too_long_exception", what + " may have at most " + limitBytes + " bytes");
  }

  /** Nothing was done, and the same request may succeed a little later. */
  public static ApiException overloaded(String reason) {
    return new ApiException(429, "rejected_execution_exception", reason);
  }

  public String type() {
    return type;
  }

  public int status() {
    return status;
  }

  public Response toResponse() {
    return Response.json(status, this::writeFields);
  }

  /** Writes the fields {@code error} and {@code status}. */
  public void writeFields(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("error");
    json.writeArrayFieldStart("root_cause");
    json.writeStartObject();
    writeCause(json);
    json.writeEndObject();
    json.writeEndArray();
    writeCause(json);
    json.writeEndObject();
    json.writeNumberField("status", status);
  }

  /** Writes the fields {@code type} and {@code reason}. */
  public void writeCause(JsonGenerator json) throws IOException {
    json.writeStringField("type", type);
    json.writeStringField("reason", getMessage());
  }
}
