package quillstone.search;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Statistics;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.WindowFilter;
import quillstone.store.Snapshot;

/** Counts a term's live documents of some shards in one segment. One thread uses it at a time. */
final class HolderCounter {
  /** Finding one end of a range costs about as much as checking so many postings. */
  private static final int POSTINGS_PER_SEEK = 16;

  /** Checking a posting by itself costs about as much as masking so many documents. */
  private static final int DOCS_PER_CHECK = 256;

  private static final int SPARSE_ONE_IN = 16;

  /** The cache misses of so many terms overlap. */
  static final int TERMS_AT_ONCE = 16;

  private final SegmentView view;
  private final ShardSet shards;
  private final boolean allHeld;
  private @Nullable DocWindow mask;
  private int[] docs = new int[0];
  private int @Nullable [] ranges;

  /** Whether the ranges are a small part of the segment, as a hedge's are. */
  private boolean isSparse;

  /** How many postings it has checked. Once that has cost as much as a mask would, it makes one. */
  private long checked;

  private @Nullable PostingBatch batch;

  /** The mask has only a filter's matches among so many documents. */
  private int narrowed;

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

  /** The holders of each of a field's terms in all these segments. */
  static long[] count(HolderCounter[] segments, int fieldNumber, List<BytesRef> terms) {
    long[] holders = new long[terms.size()];
    var prefetcher = new Prefetcher();
    for (int first = 0; first < holders.length; first += TERMS_AT_ONCE) {
      var some = new HashedTerm[Math.min(TERMS_AT_ONCE, holders.length - first)];
      for (int i = 0; i < some.length; i++) {
        some[i] = new HashedTerm(terms.get(first + i));
      }
      @Nullable Postings[] lists = open(segments, fieldNumber, some, prefetcher);
      for (int i = 0; i < lists.length; i++) {
        Postings list = lists[i];
        holders[first + i % some.length] +=
            list == null ? 0 : segments[i / some.length].count(list);
      }
    }
    return holders;
  }

  /** A field's totals over the documents that these segments count. It reads each one's length. */
  static Statistics.Field totals(HolderCounter[] segments, int fieldNumber, SearchAccount account) {
    var lengths = new LongSummaryStatistics();
    for (HolderCounter segment : segments) {
      FieldIndex field = segment.field(fieldNumber);
      if (field != null) {
        account.poll(segment.mask().count());
        segment
            .mask()
            .forEach(
                doc -> {
                  int length = field.length(doc);
                  if (length > 0) {
                    lengths.accept(length);
                  }
                });
      }
    }
    return new Statistics.Field(lengths.getCount(), lengths.getSum());
  }

  /** For each segment, and within that each term. */
  private static @Nullable Postings[] open(
      HolderCounter[] segments, int fieldNumber, HashedTerm[] terms, Prefetcher prefetcher) {
    @Nullable Postings[] lists = new Postings[segments.length * terms.length];
    for (int step = 0; step < FieldIndex.PREFETCH_STEPS; step++) {
      for (HolderCounter segment : segments) {
        FieldIndex field = segment.field(fieldNumber);
        if (field != null) {
          field.prefetch(terms, terms.length, step, prefetcher);
        }
      }
      prefetcher.load();
    }
    for (int i = 0; i < lists.length; i++) {
      FieldIndex field = segments[i / terms.length].field(fieldNumber);
      lists[i] = field == null ? null : field.postings(terms[i % terms.length]);
    }
    return lists;
  }

  /** A write buffer's are not, and it may read them all to find any range of them. */
  boolean hasSortedTerms() {
    return view.segment() instanceof WrittenSegment;
  }

  @Nullable FieldIndex field(int number) {
    return view.segment().field(number);
  }

  /** Leaves out what the filter does not match, a window at a time. False once it has done all. */
  boolean narrowSome(WindowFilter filter, SearchAccount account) {
    int size = view.segment().size();
    // A filter's matchers know only the stretch that holds the shards.
    int[] edges = view.segment().ranges(shards);
    int from = edges.length == 0 ? size : Math.max(narrowed, edges[0] / Long.SIZE * Long.SIZE);
    int to =
        edges.length == 0 ? size : Math.min(edges[edges.length - 1], from + DocWindow.MAX_DOCS);
    if (from >= to) {
      narrowed = size;
      return false;
    }
    account.charge(DocWindow.bytesOf(to - from));
    var window = new DocWindow(from, to);
    System.arraycopy(mask().bits(), window.firstWord(), window.bits(), 0, window.words());
    if (!window.isEmpty()) {
      filter.retainMatches(view.segment(), window);
    }
    System.arraycopy(window.bits(), 0, mask().bits(), window.firstWord(), window.words());
    narrowed = to;
    return true;
  }

  int count(Postings postings) {
    if (narrowed > 0) {
      return count(postings, mask());
    }
    int size = postings.size();
    if (allHeld && view.deletions().count() == 0) {
      return size;
    }
    if (size > ranges().length * POSTINGS_PER_SEEK && isSparse) {
      return countInRanges(postings);
    }
    checked += size;
    boolean masks =
        checked * (view.segment().hasExactRanges() ? DOCS_PER_CHECK : 1) > view.segment().size();
    return count(postings, masks ? mask() : null);
  }

  private int count(Postings postings, @Nullable DocWindow wanted) {
    int size = postings.size();
    if (wanted != null && size > 2 * wanted.words()) {
      DocWindow holders = wanted.emptySpare();
      postings.addAllTo(holders);
      holders.retainAll(wanted);
      return holders.count();
    }
    docs = ArrayUtil.growNoCopy(docs, size);
    postings.readDocs(docs);
    return wanted == null ? countOneByOne(size) : countInMask(wanted.bits(), size);
  }

  private int[] ranges() {
    if (ranges == null) {
      Segment segment = view.segment();
      ranges = allHeld ? new int[] {0, segment.size()} : segment.ranges(shards);
      long covered = 0;
      for (int i = 0; i < ranges.length; i += 2) {
        covered += ranges[i + 1] - ranges[i];
      }
      isSparse = segment.hasExactRanges() && covered * SPARSE_ONE_IN <= segment.size();
    }
    return ranges;
  }

  private int countInRanges(Postings postings) {
    batch = batch == null ? new PostingBatch(new int[PostingBatch.LENGTH]) : batch;
    int[] edges = ranges();
    int live = 0;
    for (int i = 0; i < edges.length; i += 2) {
      for (int from = edges[i]; from < edges[i + 1]; batch.size = 0) {
        from = postings.read(from, edges[i + 1], ImpactScale.MIN, batch);
        for (int k = 0; k < batch.size; k++) {
          live += view.deletions().contains(batch.docs[k]) ? 0 : 1;
        }
      }
    }
    return live;
  }

  private int countInMask(long[] bits, int size) {
    int live = 0;
    for (int i = 0; i < size; i++) {
      live += (int) (bits[docs[i] >> 6] >>> docs[i]) & 1;
    }
    return live;
  }

  private int countOneByOne(int size) {
    int[] edges = ranges();
    boolean exact = allHeld || view.segment().hasExactRanges();
    int live = 0;
    for (int i = 0, passed = 0; i < size; i++) {
      while (passed < edges.length && edges[passed] <= docs[i]) {
        passed++;
      }
      if (passed % 2 == 1 && (exact || shards.contains(view.segment().shard(docs[i])))) {
        live += view.deletions().contains(docs[i]) ? 0 : 1;
      }
    }
    return live;
  }

  /** The live documents of the shards, in a window of the whole segment. */
  private DocWindow mask() {
    if (mask == null) {
      int[] edges = ranges();
      mask = new DocWindow(0, view.segment().size());
      for (int i = 0; i < edges.length; i += 2) {
        mask.addRange(edges[i], edges[i + 1]);
      }
      view.deletions().removeFrom(mask);
      if (!allHeld) {
        view.segment().retainShards(mask, shards);
      }
    }
    return mask;
  }
}
