package quillstone.replication.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import quillstone.model.runtime.Loop;

/** Holds several transfers to one rate between them. */
final class Pacer {
  private final Loop loop;
  private final double nanosPerByte;
  private long freeAtNanos;

  Pacer(Loop loop, long bytesPerSecond) {
    this.loop = loop;
    this.nanosPerByte = (double) SECONDS.toNanos(1) / bytesPerSecond;
    this.freeAtNanos = loop.nanos();
  }

  /** Counts bytes just received, and returns how long to wait before asking for more. */
  long charge(long bytes) {
    long now = loop.nanos();
    long waitNanos = Math.max(0, freeAtNanos - now) + (long) (bytes * nanosPerByte);
    freeAtNanos = now + waitNanos;
    return waitNanos;
  }
}
