package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import quillstone.testkit.KnownBug;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

class ObjectWriterTest {
  private static final Location.InBucket SEAL = new Location.InBucket("backups", "backup.json");

  /** Refusing such a store before either is written would do as well. */
  @Test
  @KnownBug("two-backups-at-once-are-unguarded-on-a-store-that-ignores-conditions")
  void twoCommandsDoNotBothSealABackupOnAStoreThatIgnoresConditions() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", ObjectWriterTest::confirmAnything);
    server.start();
    try {
      ObjectStore store =
          ObjectStore.open(
              URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
              "us-east-1",
              StaticCredentialsProvider.create(AwsBasicCredentials.create("clerk", "secret")),
              SEAL);

      assertThatIOException()
          .isThrownBy(
              () -> {
                seal(store, "first");
                seal(store, "second");
              });
    } finally {
      server.stop(0);
    }
  }

  private static void seal(ObjectStore store, String manifest) throws IOException {
    try (var writer = new ObjectWriter(store, SEAL)) {
      writer.stream().write(manifest.getBytes(UTF_8));
      writer.commit(ObjectWriter.Condition.ABSENT);
    }
  }

  private static void confirmAnything(HttpExchange exchange) throws IOException {
    try (exchange) {
      var _ = exchange.getRequestBody().readAllBytes();
      String md5 = exchange.getRequestHeaders().getFirst("Content-MD5");
      if (md5 != null) {
        String tag = HexFormat.of().formatHex(Base64.getDecoder().decode(md5));
        exchange.getResponseHeaders().add("ETag", '"' + tag + '"');
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
