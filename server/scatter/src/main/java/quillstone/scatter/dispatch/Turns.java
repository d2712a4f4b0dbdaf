package quillstone.scatter.dispatch;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;

/** The order in which a queue's peers take turns. One at which work waits longer gets fewer. */
final class Turns {
  /** After a rest this long, nobody is held back for having been slow before it. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(20);

  /** The peers' numbers, in order. */
  private final int[] line;

  /** How far each peer is from the front. */
  private final double[] distances;

  private long lastTurnNanos;

  Turns(int peers, int first) {
    line = new int[peers];
    distances = new double[peers];
    for (int place = 0; place < peers; place++) {
      line[place] = (first + place) % peers;
    }
  }

  int inLine(int place) {
    return line[place];
  }

  /**
   * Sends the peer back, by the square of its slowness. One that it has passed saves up no turns.
   */
  void take(int peer, double slowness, long nowNanos) {
    if (nowNanos - lastTurnNanos > MEMORY_NANOS) {
      Arrays.fill(distances, 0);
    }
    lastTurnNanos = nowNanos;
    double advance = distances[peer];
    int place = 0;
    for (int other : line) {
      distances[other] = Math.max(0, distances[other] - advance);
      if (other != peer) {
        line[place++] = other;
      }
    }
    distances[peer] = slowness * slowness;
    for (; place > 0 && distances[line[place - 1]] > distances[peer]; place--) {
      line[place] = line[place - 1];
    }
    line[place] = peer;
  }
}
