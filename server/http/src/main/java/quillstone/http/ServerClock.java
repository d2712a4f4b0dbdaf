package quillstone.http;

import io.netty.util.concurrent.Ticker;

/**
 * The time by which a server's event loops run their timers. In a node it is {@link
 * System#nanoTime}. Thread-safe.
 */
public final class ServerClock {
  private final Ticker ticker;

  ServerClock(Ticker ticker) {
    this.ticker = ticker;
  }

  public long nanos() {
    return ticker.initialNanoTime() + ticker.nanoTime();
  }
}
