package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.IdOrder;
import quillstone.index.segment.Segment;

/** A hit, whose id is read when it is first needed. Owned by one thread at a time. */
public final class ScoredDoc {
  private final Segment segment;
  private final int doc;
  private final float score;
  private byte @Nullable [] id;

  /** That of its id in its segment, or negative if it is not known. */
  private final int rank;

  public ScoredDoc(Segment segment, int doc, float score) {
    this(segment, doc, score, -1);
  }

  ScoredDoc(Segment segment, int doc, float score, int rank) {
    this.rank = rank;
    this.segment = segment;
    this.doc = doc;
    this.score = score;
  }

  /** The better of two hits comes first. */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  static int compare(ScoredDoc a, ScoredDoc b) {
    return a.score != b.score
        ? Float.compare(b.score, a.score)
        : a.segment == b.segment && (a.rank | b.rank) >= 0
            ? a.rank - b.rank
            : Arrays.compareUnsigned(a.id(), b.id());
  }

  /** Loads the ids of neighbours that tie. In loops of their own, the cache misses overlap. */
  static void touchIdsOfTies(List<ScoredDoc> byScore) {
    var tied = new ScoredDoc[byScore.size()];
    int count = 0;
    for (int i = 0; i < tied.length; i++) {
      ScoredDoc hit = byScore.get(i);
      tied[count] = hit;
      boolean ties =
          (i > 0 && byScore.get(i - 1).score == hit.score)
              || (i + 1 < tied.length && byScore.get(i + 1).score == hit.score);
      count += ties && hit.id == null ? 1 : 0;
    }
    int loaded = 0;
    for (int step = 0; step < 2; step++) {
      for (int i = 0; i < count; i++) {
        IdOrder order = tied[i].segment.idOrder();
        loaded += order == null ? 0 : order.touchId(tied[i].doc, step);
      }
    }
    Prefetcher.keep(loaded);
  }

  /** The documents of a segment that win a tie with it. */
  @SuppressWarnings("ReferenceEquality")
  IdLimit limitIn(Segment other) {
    IdOrder order = other == segment ? segment.idOrder() : null;
    return order != null ? IdLimit.first(segment, order.rank(doc)) : IdLimit.upTo(other, id());
  }

  public Segment segment() {
    return segment;
  }

  public int doc() {
    return doc;
  }

  public float score() {
    return score;
  }

  public byte[] id() {
    if (id == null) {
      id = segment.id(doc);
    }
    return id;
  }
}
