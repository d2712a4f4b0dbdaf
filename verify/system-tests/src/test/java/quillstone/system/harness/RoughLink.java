package quillstone.system.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Passes requests on to an {@link S3Server} byte for byte, so that their signatures hold, and
 * mistreats some. Each connection carries one request.
 */
public final class RoughLink implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: *([0-9]+)");

  private static final String PAGE =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"5f-1a\"\r\nContent-Length: 7\r\n\r\n<html/>";

  /** What becomes of a request. */
  public enum Fate {
    PASSES,
    THROTTLED,
    FORBIDDEN,
    EXPIRED,
    /** A gateway answers with 200 and a page of its own. */
    INTERCEPTED,
    /** The store never sees it. */
    DROPPED,
    /** The store does it, and nobody hears of that. */
    UNANSWERED,
    ANSWER_CUT,
    BODY_DAMAGED,
    ANSWER_DAMAGED
  }

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int storePort;
  private final Function<String, Fate> fates;

  /** The function is given each request's first line, by one thread at a time. It may block. */
  public RoughLink(S3Server store, Function<String, Fate> fates) throws IOException {
    storePort = URI.create(store.url()).getPort();
    this.fates = fates;
    Thread.startVirtualThread(this::accept);
  }

  public String url() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private synchronized Fate fateOf(String head) {
    return fates.apply(head.lines().findFirst().orElseThrow());
  }

  private void serve(Socket client) {
    try (client) {
      var in = new BufferedInputStream(client.getInputStream());
      String head = headOf(in);
      Matcher length = LENGTH.matcher(head);
      byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
      OutputStream out = client.getOutputStream();
      Fate fate = fateOf(head);
      switch (fate) {
        case DROPPED -> {}
        case THROTTLED -> out.write(refusal(503, "SlowDown", head));
        case FORBIDDEN -> out.write(refusal(403, "AccessDenied", head));
        case EXPIRED -> out.write(refusal(400, "ExpiredToken", head));
        case INTERCEPTED -> out.write(PAGE.getBytes(ISO_8859_1));
        default -> pass(head, body, fate, out);
      }
    } catch (IOException _) {
      // The client has given up.
    }
  }

  private void pass(String head, byte[] body, Fate fate, OutputStream client) throws IOException {
    try (var store = new Socket(InetAddress.getLoopbackAddress(), storePort)) {
      String closing = head.replaceAll("(?i)\r\nconnection:[^\r]*", "").stripTrailing();
      store
          .getOutputStream()
          .write((closing + "\r\nConnection: close\r\n\r\n").getBytes(ISO_8859_1));
      store.getOutputStream().write(fate == Fate.BODY_DAMAGED ? damaged(body) : body);
      var in = new BufferedInputStream(store.getInputStream());
      String answerHead = headOf(in);
      byte[] answer = in.readAllBytes();
      if (fate != Fate.UNANSWERED) {
        client.write(answerHead.getBytes(ISO_8859_1));
        client.write(
            fate == Fate.ANSWER_DAMAGED ? damaged(answer) : answer,
            0,
            fate == Fate.ANSWER_CUT ? answer.length / 2 : answer.length);
      }
    }
  }

  private static byte[] damaged(byte[] bytes) {
    if (bytes.length > 0) {
      bytes[bytes.length / 2] ^= 1;
    }
    return bytes;
  }

  private static byte[] refusal(int status, String code, String head) {
    String body = "<Error><Code>%s</Code><Message>Not now</Message></Error>".formatted(code);
    return "HTTP/1.1 %d No\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), head.startsWith("HEAD") ? "" : body)
        .getBytes(ISO_8859_1);
  }

  private static String headOf(InputStream in) throws IOException {
    var head = new ByteArrayOutputStream();
    while (!head.toString(ISO_8859_1).endsWith("\r\n\r\n")) {
      int next = in.read();
      if (next < 0) {
        throw new IOException("the head is cut short");
      }
      head.write(next);
    }
    return head.toString(ISO_8859_1);
  }
}
