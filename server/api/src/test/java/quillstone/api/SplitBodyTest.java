package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.api.RawClient.Reply;

/** Every byte of a bulk counts, however it is encoded, cut into reads and made to wait. */
class SplitBodyTest {
  private static final int ROOM_BYTES = 16 << 20;
  private static final String TAKEN_DOWN = "";

  /** The source of each id, in the bulk's order. */
  private final Map<String, String> wanted = new LinkedHashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, 48);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyActionIsCarriedOut(int seed) throws IOException {
    var random = new Random(seed * 7919L);
    boolean gzip = seed % 4 != 0;
    boolean chunked = seed / 4 % 2 == 0;
    boolean waits = seed / 8 % 2 == 0;
    List<byte[]> reads = reads(random, gzip);
    try (var served = Served.withRoom(ROOM_BYTES, Duration.ofMinutes(5))) {
      try (var hog = served.connect()) {
        if (waits) {
          fillTheRoomOfTakedowns(served, hog);
        }
        served.client.write(
            "POST /archive/_bulk HTTP/1.1\r\nContent-Encoding: %s\r\n%s\r\n\r\n"
                .formatted(
                    gzip ? "gzip" : "identity",
                    chunked
                        ? "Transfer-Encoding: chunked"
                        : "Content-Length: " + reads.stream().mapToInt(read -> read.length).sum()));
        for (byte[] read : reads) {
          served.client.write(chunked ? chunk(read) : read);
          served.loopThreadId();
          if (served.waitingForRoom("takedowns") > 0) {
            hog.hangUp();
          }
        }
      }
      served.client.write(chunked ? "0\r\n\r\n" : "");

      Reply reply = served.client.readWhole();
      assertThat(reply.status()).as(reply.body()).isEqualTo(200);
      assertThat(reply.at("/items").findValuesAsText("_id"))
          .containsExactlyElementsOf(wanted.keySet());
      wanted.forEach(
          (id, source) -> {
            var stored = served.collection.stored(id);
            assertThat(stored.version().takenDown() ? TAKEN_DOWN : new String(stored.body(), UTF_8))
                .isEqualTo(source);
          });
    }
  }

  private static void fillTheRoomOfTakedowns(Served served, RawClient hog) throws IOException {
    int bytes = ROOM_BYTES / 4 + 1;
    hog.sendHead("POST /archive/_bulk", bytes + 1);
    hog.write(new byte[bytes]);
    await().pollDelay(Duration.ZERO).until(() -> served.held("takedowns") == bytes);
  }

  /** Whole lines in parts that are each a gzip member, and that are read whole or cut anywhere. */
  private List<byte[]> reads(Random random, boolean gzip) throws IOException {
    var reads = new ArrayList<byte[]>();
    boolean cutsParts = random.nextBoolean();
    int firstPut = random.nextInt(3) * random.nextInt(400);
    for (int parts = 1 + random.nextInt(4); parts > 0; parts--) {
      byte[] lines = lines(random, 1 + random.nextInt(400), firstPut);
      byte[] part = gzip ? GzipBodyTest.gzip(lines) : lines;
      for (int from = 0, to; from < part.length; from = to) {
        int length = cutsParts ? 1 + random.nextInt(1 << random.nextInt(16)) : part.length;
        to = Math.min(part.length, from + length);
        reads.add(Arrays.copyOfRange(part, from, to));
      }
    }
    return reads;
  }

  private byte[] lines(Random random, int actions, int firstPut) {
    var lines = new StringBuilder();
    for (int i = 0; i < actions; i++) {
      String id = noise(random);
      boolean put = wanted.size() >= firstPut && random.nextBoolean();
      String source = put ? "{\"notes\":\"%s\"}".formatted(noise(random)) : TAKEN_DOWN;
      lines.append("{\"%s\":{\"_id\":\"%s\"}}\n".formatted(put ? "index" : "takedown", id));
      lines.append(put ? source + "\n" : "");
      wanted.put(id, source);
    }
    return lines.toString().getBytes(UTF_8);
  }

  private static String noise(Random random) {
    byte[] bytes = new byte[60];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static byte[] chunk(byte[] bytes) {
    var chunk = new ByteArrayOutputStream();
    chunk.writeBytes("%x\r\n".formatted(bytes.length).getBytes(UTF_8));
    chunk.writeBytes(bytes);
    chunk.writeBytes("\r\n".getBytes(UTF_8));
    return chunk.toByteArray();
  }
}
