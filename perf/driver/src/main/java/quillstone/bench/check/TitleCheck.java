package quillstone.bench.check;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import quillstone.bench.check.SearchAnswer.Hit;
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

  /** The places of the hits whose titles are wrong, or that are no revision of any document. */
  BitSet wrongAmong(List<Hit> hits) {
    // Each read misses the processor's cache. In a loop of their own, the misses overlap.
    long[] known = new long[hits.size()];
    for (int i = 0; i < known.length; i++) {
      known[i] = digests.getOpaque(slotOf(hits.get(i)));
    }
    var wrong = new BitSet();
    for (int i = 0; i < known.length; i++) {
      Hit hit = hits.get(i);
      long digest = digestOf(hit);
      if (digest == known[i]) {
        continue;
      }
      if (hit.namesRevision() && hit.title().equals(corpus.title(hit.number(), hit.revision()))) {
        digests.setOpaque(slotOf(hit), digest);
      } else {
        wrong.set(i);
      }
    }
    return wrong;
  }

  private static int slotOf(Hit hit) {
    return (int) hit.number() & (SLOTS - 1);
  }

  private static long digestOf(Hit hit) {
    long digest = mix(mix(ODD, hit.number()), hit.revision());
    for (int i = 0; i < hit.title().length(); i++) {
      digest = mix(digest, hit.title().charAt(i));
    }
    return digest;
  }

  private static long mix(long digest, long value) {
    return Long.rotateLeft((digest + value) * ODD, 29);
  }
}
