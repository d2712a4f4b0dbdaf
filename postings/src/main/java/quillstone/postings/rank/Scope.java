package quillstone.postings.rank;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Postings;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.ShardMask;
import quillstone.postings.segment.Word;

/** The documents that one search is over: the live ones of some shards in some segments. */
public final class Scope {
  /** A scan costs several times more for each entry than a count of the whole list does. */
  private static final int FEW_ONE_IN = 6;

  private final Segment[] segments;
  private final FixedBitSet[] dead;

  /** Null for a segment all of whose documents are wanted. */
  private final @Nullable ShardMask[] masks;

  private Scope(Segment[] segments, FixedBitSet[] dead, @Nullable ShardMask[] masks) {
    this.segments = segments;
    this.dead = dead;
    this.masks = masks;
  }

  /**
   * Every live document.
   *
   * @param dead for each segment, the documents that have been replaced or removed
   */
  public static Scope all(Segment[] segments, FixedBitSet[] dead) {
    return new Scope(segments, dead, new ShardMask[segments.length]);
  }

  /** Only these shards. A segment that has none of them then costs nothing. */
  public Scope only(ShardSet shards) {
    var kept = new Scope(segments.clone(), dead.clone(), masks.clone());
    int count = 0;
    for (int segment = 0; segment < segments.length; segment++) {
      ShardMask mask = segments[segment].mask(shards);
      if (mask.atMost() > 0) {
        kept.segments[count] = segments[segment];
        kept.dead[count] = dead[segment];
        kept.masks[count++] = mask.isWhole() ? null : mask;
      }
    }
    return new Scope(Arrays.copyOf(kept.segments, count), kept.dead, kept.masks);
  }

  /** How many of the documents hold each word. */
  public long[] count(List<Word> words) {
    var lookups = new Lookup[words.size()];
    Arrays.setAll(lookups, i -> new Lookup(words.get(i), segments.length));
    Lookup.resolve(lookups, segments);
    long[] counts = new long[lookups.length];
    for (int segment = 0; segment < segments.length; segment++) {
      ShardMask mask = masks[segment];
      boolean few = mask != null && mask.atMost() < segments[segment].size() / FEW_ONE_IN;
      FixedBitSet others = dead[segment];
      if (mask != null && !few) {
        others = others.clone();
        mask.addOthersTo(others);
      }
      for (int i = 0; i < counts.length; i++) {
        Postings.OfTerm postings = lookups[i].in(segment);
        if (postings != null) {
          counts[i] += few ? countByScan(segment, postings) : postings.countExcept(others);
        }
      }
    }
    return counts;
  }

  private int countByScan(int segment, Postings postings) {
    Batch batch = Workspace.get().wave.next();
    int count = 0;
    rewind(segment, postings);
    for (boolean more = true; more; ) {
      more = scan(segment, postings, 1, batch);
      for (int i = 0; i < batch.size; i++) {
        count += isDead(segment, batch.documents[i]) ? 0 : 1;
      }
    }
    return count;
  }

  Segment[] segments() {
    return segments;
  }

  /** Starts a scan, and ends any other of the same segment. */
  void rewind(int segment, Postings postings) {
    ShardMask mask = masks[segment];
    if (mask == null) {
      postings.rewind(0);
    } else {
      mask.rewind(postings);
    }
  }

  /** Like {@link Postings#scan}, for the wanted shards. Dead documents stay in. */
  boolean scan(int segment, Postings postings, int minImpact, Batch batch) {
    ShardMask mask = masks[segment];
    return mask == null
        ? postings.scan(segments[segment].size(), minImpact, batch)
        : mask.scan(postings, minImpact, batch);
  }

  boolean isDead(int segment, int document) {
    return dead[segment].get(document);
  }
}
