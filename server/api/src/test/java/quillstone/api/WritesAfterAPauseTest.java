package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.testkit.KnownBug;

/** A long pause refuses the writes that it may have held up, and no others. */
@EnabledOnOs(OS.LINUX)
class WritesAfterAPauseTest {
  private static final Duration PAUSE = Duration.ofSeconds(10);
  private static final Write DELETE = new Write(Action.DELETE, "1", 0, new byte[0]);

  @ParameterizedTest
  @CsvSource({
    "PUT /archive/_doc/1?timeout=8s, {}",
    "PUT /archive/_doc/1?timeout=8s&version=7&version_type=external, {}",
    "POST /archive/_doc?timeout=8s, {}",
    "POST /archive/_update/1?timeout=8s, {\"doc\":{\"pages\":1}}",
    "DELETE /archive/_doc/1?timeout=8s, {}"
  })
  void aWriteThatWaitedBehindNothingIsStored(String line, String body) throws IOException {
    try (var served = Served.ready()) {
      served.client.call("PUT /archive/_doc/1", "{}");
      served.clock.jump(PAUSE);

      assertThat(served.client.call(line, body).status()).isIn(200, 201);
    }
  }

  @Test
  void soIsOneThatComesOnceAnyQueueHasEmptied() throws IOException {
    try (var served = Served.ready()) {
      answerOneThatWaited(served, () -> {});
      served.clock.advance(Duration.ofMillis(1_500));

      assertThat(served.client.call("POST /archive/_doc?timeout=8s", "{}").status()).isEqualTo(201);
    }
  }

  @Test
  void soIsOneThatFollowsAWriteWhoseClientLeftDuringThePause() throws Exception {
    try (var served = Served.ready()) {
      served.client.call("GET /archive");
      try (var _ = served.holdLoop()) {
        try (var gone = served.connect()) {
          gone.write("PUT /archive/_doc/1?timeout=8s HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}");
        }
        Thread.sleep(1_200); // The kernel dates the put and the close.
        served.clock.jump(PAUSE);
      }
      Served.awaitUntil(() -> served.collection.calls.size() == 1 && served.running() == 0);

      assertThat(served.client.call("PUT /archive/_doc/2?timeout=8s", "{}").status())
          .isEqualTo(201);
      assertThat(served.collection.size()).isOne();
    }
  }

  /** The node gets the same bytes at the same times as in the next test. */
  @Test
  @KnownBug("fresh-writes-get-429-after-a-long-pause")
  void soIsOneThatComesJustAfterAnotherClientsLongWait() throws IOException {
    try (var served = Served.ready()) {
      answerOneThatWaited(served, () -> {});

      try (var fresh = served.connect()) {
        assertThat(fresh.call("PUT /archive/_doc/1?timeout=8s", "{}").status()).isEqualTo(201);
      }
    }
  }

  /** The test stands for a proxy that has one request at the node at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesThatAProxyHadQueuedAreRefused(boolean epoll) throws IOException {
    try (var served = Served.ready(epoll)) {
      answerOneThatWaited(served, () -> served.collection.write(List.of(DELETE), 1).join());

      for (int i = 0; i < 3; i++) {
        for (String line : List.of("PUT /archive/_doc/1", "POST /archive/_doc")) {
          served.clock.advance(Duration.ofMillis(300));
          try (var next = served.connect()) {
            assertThat(next.call(line + "?timeout=8s", "{}").status()).isEqualTo(429);
          }
        }
      }
      assertThat(served.client.call("GET /archive/_count").at("/count").asText()).isEqualTo("0");
    }
  }

  /** Either may have lain in its socket. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 100000"})
  void soIsAPutThatTheKernelCannotDate(boolean epoll, int bytes) throws IOException {
    try (var served = Served.ready(epoll)) {
      served.clock.jump(PAUSE);
      String body = "{'notes':'%s'}".formatted("x".repeat(bytes));

      assertThat(served.client.call("PUT /archive/_doc/1?timeout=8s", body).status())
          .isEqualTo(429);
    }
  }

  private static void answerOneThatWaited(Served served, Runnable meanwhile) throws IOException {
    served.client.call("GET /archive");
    served.client.write("GET /archive HTTP/1.1\r\n");
    served.clock.awaitRound();
    try (var _ = served.holdLoop()) {
      served.clock.jump(PAUSE.dividedBy(2));
      meanwhile.run();
      served.clock.jump(PAUSE.dividedBy(2));
    }
    served.client.write("\r\n");
    served.client.read();
  }
}
