package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import quillstone.api.RawClient.Reply;

/** A gzip body is read to its very end, or refused with nothing written. */
class GzipBodyTest {
  @AutoClose private final Served served = Served.ready();

  GzipBodyTest() throws IOException {}

  @Test
  void everyMemberIsRead() throws IOException {
    assertThat(afterASoundMember(gzip(takedown("2"))).at("/items")).hasSize(2);
  }

  @Test
  void plainLinesAfterAMemberAreRefused() throws IOException {
    assertRefused(takedown("2"));
  }

  @Test
  void aMemberWithADamagedHeaderIsRefused() throws IOException {
    for (int at = 0; at < 3; at++) {
      byte[] damaged = gzip(takedown("2"));
      damaged[at] ^= 1;
      assertRefused(damaged);
    }
  }

  @Test
  void aMemberThatIsCutOffAnywhereIsRefused() throws IOException {
    byte[] whole = gzip(takedown("2"));
    for (int length = 1; length < whole.length; length++) {
      assertRefused(Arrays.copyOf(whole, length));
    }
  }

  private void assertRefused(byte[] rest) throws IOException {
    Reply reply = afterASoundMember(rest);
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.reason()).contains("not valid gzip").doesNotContain("null");
    assertThat(served.collection.size()).isZero();
  }

  private Reply afterASoundMember(byte[] rest) throws IOException {
    var body = new ByteArrayOutputStream();
    body.writeBytes(gzip(takedown("1")));
    body.writeBytes(rest);
    return served.client.call("POST /archive/_bulk", body.toByteArray(), "Content-Encoding: gzip");
  }

  private static byte[] takedown(String id) {
    return "{\"takedown\":{\"_id\":\"%s\"}}\n".formatted(id).getBytes(UTF_8);
  }

  static byte[] gzip(byte[] plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }
}
