package quillstone.search.remember;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;
import quillstone.search.match.ScoredDoc;

/** One search's place in the {@link RankingMemory}, and what was there when it began. */
public final class RankingSlot {
  private final RankingMemory memory;
  private final long key;
  private final long check;
  private final int[] factors;
  final @Nullable RememberedRanking found;

  RankingSlot(
      RankingMemory memory,
      long key,
      long check,
      Task.Rank task,
      @Nullable RememberedRanking found) {
    this.memory = memory;
    this.key = key;
    this.check = check;
    this.found = found;
    factors = ScoreFactors.of(task);
  }

  /** What is known of these views, if anything is. */
  public @Nullable RecalledRanking recall(List<SegmentView> views) {
    if (found == null) {
      return null;
    }
    @Nullable SegmentView[] covered = new SegmentView[found.segments().length];
    var others = new ArrayList<SegmentView>();
    for (SegmentView view : views) {
      int place = isWritten(view) ? placeOf(memory.serialOf(view.segment()), found.segments()) : -1;
      // Invariant: deletions only grow. With fewer, the view is older than the ranking, and may
      // have a live document which that passed over.
      if (place >= 0 && view.deletions().count() >= found.deletions()[place]) {
        covered[place] = view;
      } else {
        others.add(view);
      }
    }
    return others.size() == views.size()
        ? null
        : new RecalledRanking(found, factors, covered, others);
  }

  /**
   * Remembers the best documents of these shards in these views.
   *
   * @param hits all that score the bar or more. If it is full, only up to the last one's id.
   */
  public void keep(
      List<SegmentView> views, ShardSet shards, List<ScoredDoc> hits, float bar, boolean cutsTies) {
    var written = new ArrayList<SegmentView>(views.size());
    for (SegmentView view : views) {
      if (isWritten(view) && written.size() < RememberedRanking.MAX_SEGMENTS) {
        written.add(view);
      }
    }
    long[] segments = new long[written.size()];
    int[] deletions = new int[segments.length];
    for (int i = 0; i < segments.length; i++) {
      segments[i] = memory.serialOf(written.get(i).segment());
      deletions[i] = written.get(i).deletions().count();
    }
    int[] docs = new int[hits.size()];
    int[] scores = new int[docs.length];
    for (int i = 0; i < docs.length; i++) {
      ScoredDoc hit = hits.get(i);
      int place = placeOf(hit.segment(), written);
      docs[i] = place < 0 ? -1 : (place << RememberedRanking.DOC_BITS) | hit.doc();
      scores[i] = Float.floatToRawIntBits(hit.score());
    }
    memory.put(
        key,
        new RememberedRanking(
            check, shards, factors, segments, deletions, docs, scores, bar, cutsTies));
  }

  private static boolean isWritten(SegmentView view) {
    return !WriteBuffer.isSnapshot(view.segment());
  }

  private static int placeOf(long serial, long[] serials) {
    int place = serials.length - 1;
    while (place >= 0 && serials[place] != serial) {
      place--;
    }
    return place;
  }

  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  private static int placeOf(Segment segment, List<SegmentView> views) {
    for (int place = 0; place < views.size(); place++) {
      if (views.get(place).segment() == segment) {
        return place;
      }
    }
    return -1;
  }
}
