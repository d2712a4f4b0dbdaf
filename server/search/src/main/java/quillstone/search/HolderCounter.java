package quillstone.search;

import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.store.Snapshot;

/** Counts a term's live documents of some shards in one segment. One thread uses it at a time. */
final class HolderCounter {
  /** So few postings are checked one by one, without first making a mask of the whole segment. */
  private static final int FEW_POSTINGS = 256;

  /** Finding one end of a range costs about as much as checking so many postings. */
  private static final int POSTINGS_PER_SEEK = 16;

  private static final int SPARSE_ONE_IN = 16;

  private final SegmentView view;
  private final ShardSet shards;
  private final boolean allHeld;
  private @Nullable DocWindow mask;
  private int[] docs = new int[0];
  private int @Nullable [] sparseRanges;
  private @Nullable PostingBatch batch;

  private HolderCounter(SegmentView view, ShardSet shards, boolean allHeld) {
    this.view = view;
    this.shards = shards;
    this.allHeld = allHeld;
  }

  /** One for each of the snapshot's segments. */
  static HolderCounter[] of(Snapshot snapshot, ShardSet shards) {
    boolean allHeld = shards.containsAll(snapshot.present());
    return snapshot.views().stream()
        .map(view -> new HolderCounter(view, shards, allHeld))
        .toArray(HolderCounter[]::new);
  }

  /** The holders of a term in all these segments. */
  static long count(HolderCounter[] segments, int fieldNumber, BytesRef term) {
    long holders = 0;
    for (HolderCounter segment : segments) {
      FieldIndex field = segment.field(fieldNumber);
      Postings postings = field == null ? null : field.postings(term);
      holders += postings == null ? 0 : segment.count(postings);
    }
    return holders;
  }

  /** A write buffer's are not, and it may read them all to find any range of them. */
  boolean hasSortedTerms() {
    return view.segment() instanceof WrittenSegment;
  }

  @Nullable FieldIndex field(int number) {
    return view.segment().field(number);
  }

  int count(Postings postings) {
    int size = postings.size();
    if (allHeld && view.deletions().count() == 0) {
      return size;
    }
    if (size > sparseRanges().length * POSTINGS_PER_SEEK && sparseRanges().length > 0) {
      return countInRanges(postings);
    }
    DocWindow wanted = size > FEW_POSTINGS ? mask() : mask;
    if (wanted != null && size > 2 * wanted.words()) {
      DocWindow holders = wanted.emptySpare();
      postings.addAllTo(holders);
      holders.retainAll(wanted);
      return holders.count();
    }
    docs = ArrayUtil.growNoCopy(docs, size);
    postings.readDocs(docs);
    int live = 0;
    for (int i = 0; i < size; i++) {
      live += isWanted(docs[i]) ? 1 : 0;
    }
    return live;
  }

  /**
   * The shards' ranges if they are a small part of the segment, as a hedge's are. Otherwise none.
   */
  private int[] sparseRanges() {
    if (sparseRanges == null) {
      Segment segment = view.segment();
      int[] ranges = allHeld || !segment.hasExactRanges() ? new int[0] : segment.ranges(shards);
      long covered = 0;
      for (int i = 0; i < ranges.length; i += 2) {
        covered += ranges[i + 1] - ranges[i];
      }
      sparseRanges = covered * SPARSE_ONE_IN <= segment.size() ? ranges : new int[0];
    }
    return sparseRanges;
  }

  private int countInRanges(Postings postings) {
    batch = batch == null ? new PostingBatch(new int[PostingBatch.LENGTH]) : batch;
    int[] ranges = sparseRanges();
    int live = 0;
    for (int i = 0; i < ranges.length; i += 2) {
      for (int from = ranges[i]; from < ranges[i + 1]; batch.size = 0) {
        from = postings.read(from, ranges[i + 1], ImpactScale.MIN, batch);
        for (int k = 0; k < batch.size; k++) {
          live += view.deletions().contains(batch.docs[k]) ? 0 : 1;
        }
      }
    }
    return live;
  }

  private boolean isWanted(int doc) {
    return mask != null
        ? mask.from() <= doc && doc < mask.to() && mask.contains(doc)
        : (allHeld || shards.contains(view.segment().shard(doc)))
            && !view.deletions().contains(doc);
  }

  /** The live documents of the shards. */
  private DocWindow mask() {
    if (mask == null) {
      int[] ranges = view.segment().ranges(shards);
      if (ranges.length == 0) {
        mask = new DocWindow(0, 1);
        return mask;
      }
      mask = new DocWindow(ranges[0], ranges[ranges.length - 1]);
      for (int i = 0; i < ranges.length; i += 2) {
        mask.addRange(ranges[i], ranges[i + 1]);
      }
      view.deletions().removeFrom(mask);
      view.segment().retainShards(mask, shards);
    }
    return mask;
  }
}
