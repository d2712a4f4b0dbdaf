package quillstone.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Writes the heads of the requests to one coordinator. See journal/cost-of-the-driver.md. */
final class RequestHeads {
  /** Well within the silence that proxies allow by default. */
  private static final long MOST_RESEND_MILLIS = 15_000;

  /** From the end of the target up to the first header that differs between requests. */
  private final String shared;

  /** A header whose value would break out of its line. */
  private @Nullable String invalid;

  RequestHeads(URI address, ClientOptions options) {
    shared =
        " HTTP/1.1\r\n"
            + line("host", address.getRawAuthority())
            + line("content-type", "application/json")
            + (options.apiKey() == null ? "" : line("authorization", "ApiKey " + options.apiKey()))
            + (options.cluster() == null ? "" : line("Quillstone-Cluster", options.cluster()));
  }

  /** Throws {@link IllegalArgumentException} if the method or a header is not valid HTTP. */
  byte[] of(Exchange exchange, @Nullable SocketAddress local) {
    if (invalid != null) {
      throw new IllegalArgumentException("the header " + invalid + " has a forbidden character");
    }
    Request request = exchange.request();
    // Only the cluster knows its default deadline, so it works out what is left of that.
    String elapsed =
        exchange.elapsedNanos() > 0
            ? "Quillstone-Elapsed-Millis: " + exchange.elapsedNanos() / 1_000_000 + "\r\n"
            : "";
    // A proxy may decode and tidy the path, and so turn one id into another.
    String segment = request.lastSegment();
    String repeated = segment.contains("%") ? "Quillstone-Last-Segment: " + segment + "\r\n" : "";
    // A scroll's first id works for one call, however many attempts that takes.
    String call =
        request.target().startsWith("/_search/scroll")
            ? "Quillstone-Call: " + exchange.callId() + "\r\n"
            : "";
    // By this the node tells that no proxy is in between, which might take a 102 for the answer.
    String progress =
        exchange.isPatient() && local instanceof InetSocketAddress own
            ? "Quillstone-Progress: " + NetUtil.toSocketAddressString(own) + "\r\n"
            : "";
    // Through a proxy, the same news comes as a 429.
    String resend =
        exchange.isPatient()
            ? "Quillstone-Resend-Millis: "
                + Math.min(request.timeout().toMillis() / 2, MOST_RESEND_MILLIS)
                + "\r\n"
            : "";
    String start = HttpMethod.valueOf(request.method()).name() + " " + request.target();
    return (start
            + shared
            + elapsed
            + repeated
            + call
            + progress
            + resend
            + "content-length: "
            + request.body().length
            + "\r\n\r\n")
        .getBytes(ISO_8859_1);
  }

  private String line(String name, String value) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      invalid = name;
    }
    return name + ": " + value + "\r\n";
  }
}
