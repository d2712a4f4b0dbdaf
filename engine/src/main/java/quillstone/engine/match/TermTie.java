package quillstone.engine.match;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.Bisection;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Postings;

/**
 * The documents to which a term or exact phrase gives one very score, as it does to every title "A
 * v. B". Impacts alone cannot tell them from those that score slightly more, but together with
 * their norm they can.
 *
 * @param parts the clause occurs no more often than any of these
 */
record TermTie(FieldIndex field, List<Postings> parts, int norm, int impact) {
  /** Up to here, an impact and a norm give the frequency. */
  private static final int MAX_FREQUENCY = 15;

  private static final int NORMS = 256;

  /** Null if no low frequency gives this score. */
  static @Nullable TermTie of(FieldIndex field, List<Postings> parts, Bm25 bm25, float score) {
    ImpactScale scale = field.impactScale();
    for (int times = 1; times <= MAX_FREQUENCY; times++) {
      int frequency = times;
      int norm = Bisection.first(0, NORMS - 1, each -> bm25.score(frequency, each) <= score);
      int impact = scale.impact(frequency, norm);
      if (bm25.score(frequency, norm) == score && scale.maxFrequency(impact, norm) == frequency) {
        return new TermTie(field, parts, norm, impact);
      }
    }
    return null;
  }

  /** Removes them, and those of their length to which it gives less or nothing. */
  void removeFrom(DocWindow window) {
    DocWindow tied = window.spareCopyOf(window);
    field.retainNorm(tied, norm);
    if (parts.stream().allMatch(part -> part.maxImpact() > impact)) {
      DocWindow better = tied.spareCopyOf(tied);
      parts.forEach(part -> part.retain(better, impact + 1));
      tied.removeAll(better);
    }
    window.removeAll(tied);
  }
}
