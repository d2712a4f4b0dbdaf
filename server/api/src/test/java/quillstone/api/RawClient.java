package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;

/** One connection, over which a test may send any bytes at all. */
final class RawClient implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Socket socket;
  private final InputStream in;

  record Reply(int status, Map<String, String> headers, String body) {
    JsonNode at(String pointer) {
      try {
        return JSON.readTree(body).at(pointer);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String reason() {
      return at("/error/reason").asText();
    }
  }

  RawClient(int port) throws IOException {
    socket = new Socket();
    // So that what a client does not read stays with the server.
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** Sends a request such as "GET /", with a body in which ' stands for ". */
  Reply call(String line, String body, String... headers) throws IOException {
    return call(line, body.replace('\'', '"').getBytes(UTF_8), headers);
  }

  Reply call(String line, byte[] body, String... headers) throws IOException {
    send(line, body, headers);
    return read(line.startsWith("HEAD"));
  }

  Reply call(String line) throws IOException {
    return call(line, "");
  }

  void send(String line, byte[] body, String... headers) throws IOException {
    var request = new ByteArrayOutputStream();
    request.writeBytes(head(line, body.length, headers));
    request.writeBytes(body);
    write(request.toByteArray());
  }

  String ownAddress() {
    return socket.getLocalAddress().getHostAddress() + ":" + socket.getLocalPort();
  }

  void sendHead(String line, long length, String... headers) throws IOException {
    write(head(line, length, headers));
  }

  private static byte[] head(String line, long length, String... headers) {
    var head = new StringBuilder(line + " HTTP/1.1\r\nHost: localhost\r\n");
    for (String header : headers) {
      head.append(header).append("\r\n");
    }
    return (head + "Content-Length: " + length + "\r\n\r\n").getBytes(UTF_8);
  }

  void write(String text) throws IOException {
    write(text.getBytes(UTF_8));
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  Reply read() throws IOException {
    return read(false);
  }

  /** As {@link #read}, but also takes in a body that comes in chunks. */
  Reply readWhole() throws IOException {
    Reply head = read();
    if (!head.headers.containsKey("transfer-encoding")) {
      return head;
    }
    var body = new ByteArrayOutputStream();
    for (int length = -1; length != 0; line()) {
      length = Integer.parseInt(line(), 16);
      body.writeBytes(in.readNBytes(length));
    }
    return new Reply(head.status, head.headers, body.toString(UTF_8));
  }

  /** Ends the output, and waits for the server to close. */
  String finish() throws IOException {
    socket.shutdownOutput();
    return new String(in.readAllBytes(), UTF_8);
  }

  boolean hasInput() throws IOException {
    return in.available() > 0;
  }

  /** Waits for the next byte. */
  int readByte() throws IOException {
    return in.read();
  }

  void skip(int bytes) throws IOException {
    in.skipNBytes(bytes);
  }

  boolean closedByServer() throws IOException {
    return in.read() < 0;
  }

  void hangUp() throws IOException {
    socket.close();
  }

  @Override
  public void close() throws IOException {
    hangUp();
  }

  private Reply read(boolean headOnly) throws IOException {
    String statusLine = line();
    assertThat(statusLine).startsWith("HTTP/1.1 ");
    int status = Integer.parseInt(statusLine.split(" ", 3)[1]);
    var headers = new HashMap<String, String>();
    for (String line = line(); !line.isEmpty(); line = line()) {
      String[] sides = line.split(": ", 2);
      headers.put(sides[0], sides[1]);
    }
    int length = headOnly ? 0 : Integer.parseInt(headers.getOrDefault("content-length", "0"));
    return new Reply(status, headers, new String(in.readNBytes(length), UTF_8));
  }

  private String line() throws IOException {
    var line = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.write(next);
    }
    return line.toString(UTF_8).strip();
  }
}
