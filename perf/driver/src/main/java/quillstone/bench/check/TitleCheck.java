package quillstone.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;
import quillstone.bench.workload.Corpus;

/**
 * Tells whether a hit has its revision's title. Generating a title takes a microsecond, so it keeps
 * a 64-bit digest of each document's last title that was right. Safe for any thread.
 */
final class TitleCheck {
  /** 16 MB. */
  private static final int SLOTS = 1 << 21;

  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final Corpus corpus;
  private final AtomicLongArray digests = new AtomicLongArray(SLOTS);

  TitleCheck(Corpus corpus) {
    this.corpus = corpus;
  }

  boolean isRight(long number, int revision, String title) {
    long digest = mix(mix(ODD, number), revision);
    for (int i = 0; i < title.length(); i++) {
      digest = mix(digest, title.charAt(i));
    }
    int slot = (int) (number % SLOTS);
    if (digests.getOpaque(slot) == digest) {
      return true;
    }
    boolean right = title.equals(corpus.title(number, revision));
    if (right) {
      digests.setOpaque(slot, digest);
    }
    return right;
  }

  private static long mix(long digest, long value) {
    return Long.rotateLeft((digest + value) * ODD, 29);
  }
}
