package quillstone.search.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;

/** A hit, whose id is read when it is first needed. Owned by one thread at a time. */
public final class ScoredDoc {
  private final Segment segment;
  private final int doc;
  private final float score;
  private byte @Nullable [] id;

  public ScoredDoc(Segment segment, int doc, float score) {
    this.segment = segment;
    this.doc = doc;
    this.score = score;
  }

  /** The better of two hits comes first. */
  static int compare(ScoredDoc a, ScoredDoc b) {
    return a.score != b.score
        ? Float.compare(b.score, a.score)
        : Arrays.compareUnsigned(a.id(), b.id());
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
