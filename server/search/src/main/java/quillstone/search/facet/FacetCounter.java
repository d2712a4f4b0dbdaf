package quillstone.search.facet;

import static quillstone.search.facet.SegmentCounter.BLOCK_DOCS;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.TooMuchWorkException;

/** Counts the facets of one set of matches, a segment at a time. One thread uses it at a time. */
final class FacetCounter {
  private static final int BLOCK_WORDS = BLOCK_DOCS / Long.SIZE;
  private static final ThreadLocal<int[]> BATCHES =
      ThreadLocal.withInitial(() -> new int[BLOCK_DOCS + Long.SIZE]);

  private final List<SegmentView> views;
  private final SearchAccount account;
  private final Tally[] tallies;
  private final @Nullable SegmentCounter[] counters;
  private @Nullable Segment segment;
  private boolean knowBlocks;
  private long segmentBytes;
  private long heldBytes;

  FacetCounter(List<Facet> facets, CountContext context) {
    views = context.views;
    account = context.account;
    tallies = new Tally[facets.size()];
    Arrays.setAll(
        tallies,
        i ->
            SlotTally.isFor(facets.get(i))
                ? new SlotTally(facets.get(i), context)
                : new FacetTally(facets.get(i), context));
    counters = new SegmentCounter[facets.size()];
  }

  /**
   * Counts a window's documents. The windows of a segment come one after another. Where most of a
   * block match, it takes the others away from the block's own counts.
   */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  void count(Segment of, DocWindow matches) {
    if (of != segment) {
      finishSegment();
      startSegment(of);
    }
    int[] batch = BATCHES.get();
    for (int from = 0, to; from < matches.words(); from = to) {
      int block = (matches.firstWord() + from) / BLOCK_WORDS;
      to = Math.min(matches.words(), (block + 1) * BLOCK_WORDS - matches.firstWord());
      boolean whole = to - from == BLOCK_WORDS && (block + 1) * BLOCK_DOCS <= of.size();
      boolean byOthers = whole && knowBlocks && isMostlySet(matches.bits(), from, to);
      int size = decode(matches, from, to, byOthers ? -1L : 0, batch);
      for (SegmentCounter counter : counters) {
        account.poll(size);
        if (counter != null && byOthers) {
          counter.countAllBut(block, batch, size);
        } else if (counter != null) {
          counter.count(batch, size);
        }
      }
    }
    hold(0);
  }

  /** Accounts for what is held, and for so much more. */
  private void hold(long more) {
    long held = more;
    for (Tally tally : tallies) {
      held += tally.heapBytes();
    }
    for (SegmentCounter counter : counters) {
      held += counter == null ? 0 : counter.heapBytes();
    }
    account.charge(held - heldBytes);
    heldBytes = held;
  }

  List<FacetCounts> finish() {
    finishSegment();
    var totals = new FacetCounts[tallies.length];
    for (int i = 0; i < totals.length; i++) {
      totals[i] = tallies[i].finish();
      chargeResults();
    }
    return List.of(totals);
  }

  private static boolean isMostlySet(long[] bits, int from, int to) {
    int set = 0;
    for (int word = from; word < to; word++) {
      set += Long.bitCount(bits[word]);
    }
    return set > (to - from) * Long.SIZE / 2;
  }

  /**
   * Lists the documents of some words, with these bits flipped, and returns how many they are. It
   * writes four at a time, even past the last, which spares most wrong branches.
   */
  private static int decode(DocWindow window, int from, int to, long flipped, int[] docs) {
    long[] bits = window.bits();
    int size = 0;
    for (int word = from; word < to; word++) {
      int first = window.from() + word * Long.SIZE;
      long rest = bits[word] ^ flipped;
      int end = size + Long.bitCount(rest);
      for (int i = size; rest != 0; i += 4) {
        for (int j = 0; j < 4; j++) {
          docs[i + j] = first + Long.numberOfTrailingZeros(rest);
          rest &= rest - 1;
        }
      }
      size = end;
    }
    return size;
  }

  private void startSegment(Segment next) {
    segment = next;
    segmentBytes = 0;
    knowBlocks = true;
    for (int i = 0; i < counters.length; i++) {
      account.poll();
      SegmentCounter counter = tallies[i].counterOf(next, views, this::reserve, this::hold);
      counters[i] = counter;
      knowBlocks &= counter == null || counter.knowsBlocks();
    }
  }

  private void finishSegment() {
    for (int i = 0; i < counters.length; i++) {
      SegmentCounter counter = counters[i];
      counters[i] = null;
      if (counter != null) {
        tallies[i].add(counter.finish());
        // Facet by facet, or every search thread could build all of its counts unaccounted.
        chargeResults();
      }
    }
  }

  private void chargeResults() {
    long bytes = 0;
    for (Tally tally : tallies) {
      bytes += tally.resultBytes();
    }
    checkResult(bytes);
    hold(0);
  }

  private void reserve(long bytes) {
    segmentBytes += bytes;
    checkResult(segmentBytes);
  }

  /** The facets' counts will take at least this much. */
  static void checkResult(long bytes) {
    if (bytes > Finding.MAX_FACET_BYTES) {
      throw new TooMuchWorkException(Finding.Rejected.TOO_MANY_VALUES.reason());
    }
  }
}
