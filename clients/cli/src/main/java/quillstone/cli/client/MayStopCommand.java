package quillstone.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Request;
import quillstone.client.Response;

/** Waits for a node's leave to stop. */
@Command(
    name = "may-stop",
    description =
        "Returns once a node can be stopped with no failed write and no partial answer. Its leave holds others back until it has started again and caught up.")
public final class MayStopCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final int REFUSED = 409;

  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "NODE")
  String node = "";

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      description = "Fail if there is no leave by then.")
  int waitSeconds = 3600;

  @Option(names = "--for", paramLabel = "TIME", description = "When the leave ends at the latest.")
  String length = "30m";

  @Option(names = "--cancel", description = "Give the leave back.")
  boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = "/_cluster/stop/" + Request.escape(node);
    try (var client = connection.open()) {
      if (cancel) {
        Connection.expectOk(client.send(Request.write("DELETE", path, new byte[0])).join());
        System.out.println(node + " has no leave.");
      } else {
        awaitLeave(client, path + "?for=" + Request.escape(length));
        System.out.println(node + " may stop.");
      }
      return 0;
    }
  }

  private void awaitLeave(Client client, String target) throws IOException, InterruptedException {
    Instant end = Instant.now().plusSeconds(waitSeconds);
    var request = new Request(Request.Kind.WRITE, "PUT", target, new byte[0], TIMEOUT);
    for (String shown = ""; ; Thread.sleep(POLL)) {
      String reason;
      try {
        Response response = client.send(request).join();
        boolean passing = response.status() == REFUSED || Patience.isPassing(response.status());
        if (!passing || Instant.now().isAfter(end)) {
          Connection.expectOk(response);
          return;
        }
        reason = Connection.reason(response);
      } catch (CompletionException failure) {
        // To ask twice is safe. Only an address that has never taken a request is likely wrong.
        if (!(failure.getCause() instanceof NoAnswerException silence)
            || (shown.isEmpty() && !silence.sent())
            || Instant.now().isAfter(end)) {
          throw failure;
        }
        reason = "no answer from " + silence.getMessage();
      }
      if (!reason.equals(shown)) {
        System.out.println("Waiting: " + reason);
        shown = reason;
      }
    }
  }
}
