package quillstone.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a {@link Response} into bytes.
 *
 * @param share is charged for them as they are written
 * @param clock tells when a large body is overdue
 */
record Renderer(
    ByteBufAllocator allocator,
    boolean pretty,
    @Nullable PathFilter filter,
    AnswerBudget.@Nullable Share share,
    @Nullable ServerClock clock) {
  /** Netty checks and writes any other text one character at a time. */
  private static final AsciiString JSON_TYPE = AsciiString.cached(Response.JSON_TYPE);

  private static final JsonFactory OWN_JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  /** Renders a refusal by the server itself, which is too short to need room. */
  static FullHttpResponse refusal(ByteBufAllocator allocator, ApiException refusal) {
    return new Renderer(allocator, false, null, null, null).render(responseTo(refusal));
  }

  /** What the client is told of a failure. */
  static Response responseTo(Throwable failure) {
    ApiException refusal = ApiException.of(failure);
    Response response = refusal.toResponse();
    return refusal.status() == 401
        ? response.withHeader("www-authenticate", "Basic realm=\"Quillstone\"")
        : response;
  }

  /** Renders the response or, if that fails, the failure. */
  FullHttpResponse render(Response response) {
    ByteBuf content;
    try {
      content = content(response);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      return render(responseTo(e));
    }
    if (share != null) {
      share.settleAt(content.capacity());
    }
    var rendered =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()), content);
    describe(rendered, response.contentType());
    rendered.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
    response.headers().forEach(rendered.headers()::set);
    return rendered;
  }

  /** Adds the headers that every response has. */
  static void describe(HttpResponse head, String contentType) {
    head.headers()
        .add(
            HttpHeaderNames.CONTENT_TYPE,
            contentType.equals(Response.JSON_TYPE) ? JSON_TYPE : contentType)
        // A cache in between would go on serving a document that has been taken down.
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }

  private ByteBuf content(Response response) throws IOException {
    ByteBuf plain = fill(response, response.body());
    // An error is shown whole, or it could be filtered into an empty success.
    PathFilter wanted = response.status() < 400 ? filter : null;
    if ((!pretty && wanted == null) || !response.contentType().equals(Response.JSON_TYPE)) {
      return plain;
    }
    try {
      return fill(response, out -> copy(new ByteBufInputStream(plain), wanted, out));
    } finally {
      plain.release();
    }
  }

  private ByteBuf fill(Response response, Response.Body body) throws IOException {
    // A small body takes no longer to write than its refusal would.
    boolean timed =
        response.dueNanos().isPresent() && response.expectedBytes() > Limits.SMALL_RESPONSE_BYTES;
    ByteBuf buffer = allocator.ioBuffer(Math.toIntExact(response.expectedBytes()));
    try {
      OutputStream out = new ByteBufOutputStream(buffer);
      out = share == null ? out : new ChargedOutput(out, share);
      if (timed && clock != null) {
        out = new TimeLimitedOutput(out, clock, response.dueNanos().getAsLong());
      }
      body.writeTo(out);
      return buffer.retain();
    } finally {
      buffer.release();
    }
  }

  private void copy(InputStream in, @Nullable PathFilter wanted, OutputStream out)
      throws IOException {
    try (JsonParser parser = OWN_JSON.createParser(in);
        JsonGenerator whole = OWN_JSON.createGenerator(out)) {
      if (pretty) {
        whole.useDefaultPrettyPrinter();
      }
      JsonGenerator json = wanted == null ? whole : wanted.around(whole);
      while (parser.nextToken() != null) {
        if (parser.currentToken().isNumeric()) {
          json.writeNumber(parser.getText());
        } else {
          json.copyCurrentEvent(parser);
        }
      }
      if (whole.getOutputContext().getEntryCount() == 0) {
        whole.writeRaw("{}");
      }
      whole.writeRaw(pretty ? "\n" : "");
    }
  }
}
