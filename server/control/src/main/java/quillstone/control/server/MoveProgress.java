package quillstone.control.server;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Tells an operator how much the moves have left to copy, and how long that may take. */
final class MoveProgress {
  private static final long MIB = 1 << 20;

  private long leftBytes;
  private long copiedBytes;
  private long beganNanos;
  private long spentNanos;

  /** Call it after each plan, with 0 while nothing moves. */
  void note(long bytesLeft, long nowNanos) {
    if (leftBytes == 0) {
      copiedBytes = 0;
      beganNanos = nowNanos;
    }
    copiedBytes += Math.max(0, leftBytes - bytesLeft);
    spentNanos = nowNanos - beganNanos;
    leftBytes = bytesLeft;
  }

  Optional<String> describe() {
    if (leftBytes == 0) {
      return Optional.empty();
    }
    String size = "the moves have about " + sizeOf(leftBytes) + " left to copy";
    if (copiedBytes == 0) {
      return Optional.of(size);
    }
    double minutes = (double) leftBytes / copiedBytes * spentNanos / TimeUnit.MINUTES.toNanos(1);
    return Optional.of(
        "%s, which takes %.0f min at their rate so far".formatted(size, Math.ceil(minutes)));
  }

  static String sizeOf(long bytes) {
    return "%,d MiB".formatted(Math.ceilDiv(bytes, MIB));
  }
}
