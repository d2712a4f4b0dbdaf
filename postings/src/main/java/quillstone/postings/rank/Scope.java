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
      if (mask.from() < mask.to()) {
        kept.segments[count] = segments[segment];
        kept.dead[count] = dead[segment];
        kept.masks[count++] = mask.isWhole(segments[segment].size()) ? null : mask;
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
      for (int i = 0; i < counts.length; i++) {
        Postings.OfTerm postings = lookups[i].in(segment);
        counts[i] += postings == null ? 0 : count(segment, postings);
      }
    }
    return counts;
  }

  private int count(int segment, Postings.OfTerm postings) {
    if (masks[segment] == null) {
      return postings.countExcept(dead[segment]);
    }
    Batch batch = Workspace.get().wave.next();
    int count = 0;
    postings.rewind(from(segment));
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

  /** Where a scan of the segment starts. */
  int from(int segment) {
    ShardMask mask = masks[segment];
    return mask == null ? 0 : mask.from();
  }

  /** Like {@link Postings#scan}, for the wanted shards. Dead documents stay in. */
  boolean scan(int segment, Postings postings, int minImpact, Batch batch) {
    ShardMask mask = masks[segment];
    if (mask == null) {
      return postings.scan(segments[segment].size(), minImpact, batch);
    }
    boolean more = postings.scan(mask.to(), minImpact, batch);
    mask.restrict(batch);
    return more;
  }

  boolean isDead(int segment, int document) {
    return dead[segment].get(document);
  }
}
