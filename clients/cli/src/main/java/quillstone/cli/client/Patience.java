package quillstone.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongSupplier;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;

/** How long a long job waits for a cluster that is busy or short of a node. Owned by one thread. */
public final class Patience {
  public static final Duration LIMIT = Duration.ofSeconds(60);
  private static final Set<Integer> PASSING_STATUSES = Set.of(429, 500, 502, 503, 504);

  private final LongSupplier clock;
  private long sinceNanos;
  private long pauseMillis;

  public Patience() {
    this(System::nanoTime);
  }

  Patience(LongSupplier clock) {
    this.clock = clock;
  }

  /** Whether the same request may succeed a little later. Only a proxy sends 502 or 504. */
  public static boolean isPassing(int status) {
    return PASSING_STATUSES.contains(status);
  }

  /**
   * Reads until the answer is no passing failure. No answer at all, as from a wrong address, fails
   * at once.
   */
  public static Response ask(Client client, String target)
      throws IOException, InterruptedException {
    var patience = new Patience();
    while (true) {
      Response response = client.send(Request.read(target)).join();
      if (!isPassing(response.status())) {
        return response;
      }
      patience.pause(Connection.reason(response));
    }
  }

  /** Waits before the next try, or gives up for this reason. */
  public void pause(String reason) throws IOException, InterruptedException {
    if (pauseMillis == 0) {
      // The time counts from the first failure, since one try may hang for all of it.
      progressed();
    }
    if (clock.getAsLong() - sinceNanos > LIMIT.toNanos()) {
      throw new IOException(
          "%s for %d s: see `quillstone status`, then run this again"
              .formatted(reason, LIMIT.toSeconds()));
    }
    pauseMillis = Math.clamp(2 * pauseMillis, 25, 1_000);
    Thread.sleep(pauseMillis);
  }

  public void progressed() {
    sinceNanos = clock.getAsLong();
  }
}
