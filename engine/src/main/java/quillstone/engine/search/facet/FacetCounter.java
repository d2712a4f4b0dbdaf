package quillstone.engine.search.facet;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/** Counts all facets of one search, a segment at a time. One thread uses it at a time. */
public final class FacetCounter {
  /** Hears how much heap the counting takes, and throws to stop it. */
  public interface Memory {
    /** The heap that is held now, in all. */
    void holding(long bytes);

    /** The facets' counts will take at least this much. */
    void resultOf(long bytes);
  }

  private static final int BATCH_DOCS = 1024;

  private final Mapping mapping;
  private final List<Facet> facets;
  private final BucketTables tables;
  private final Memory memory;
  private final FacetCounts[] totals;
  private final @Nullable SegmentCounter[] counters;
  private final int[] batch = new int[BATCH_DOCS + Long.SIZE];
  private @Nullable Segment segment;
  private long segmentBytes;

  public FacetCounter(Mapping mapping, List<Facet> facets, BucketTables tables, Memory memory) {
    this.mapping = mapping;
    this.facets = facets;
    this.tables = tables;
    this.memory = memory;
    totals = new FacetCounts[facets.size()];
    Arrays.fill(totals, FacetCounts.EMPTY);
    counters = new SegmentCounter[facets.size()];
  }

  /** Counts a window's documents. The windows of a segment come one after another. */
  public void count(Segment of, DocWindow matches) {
    if (!of.equals(segment)) {
      finishSegment();
      startSegment(of);
    }
    long[] bits = matches.bits();
    for (int word = 0; word < matches.words(); ) {
      int size = 0;
      for (; word < matches.words() && size < BATCH_DOCS; word++) {
        size = decode(bits[word], matches.from() + word * Long.SIZE, size);
      }
      long held = totalBytes();
      for (SegmentCounter counter : counters) {
        if (counter != null) {
          counter.count(batch, size);
          held += counter.heapBytes();
        }
      }
      memory.holding(held);
    }
  }

  public List<FacetCounts> finish() {
    finishSegment();
    return List.of(totals);
  }

  /** Writes four documents at a time, even past the last, which spares most guesses of branches. */
  private int decode(long word, int firstDoc, int at) {
    int end = at + Long.bitCount(word);
    long rest = word;
    for (int i = at; i < end; i += 4) {
      for (int j = 0; j < 4; j++) {
        batch[i + j] = firstDoc + Long.numberOfTrailingZeros(rest);
        rest &= rest - 1;
      }
    }
    return end;
  }

  private void startSegment(Segment next) {
    segment = next;
    segmentBytes = 0;
    for (int i = 0; i < counters.length; i++) {
      int number = mapping.numberOf(facets.get(i).field());
      FieldIndex field = number < 0 ? null : next.field(number);
      if (field != null) {
        boolean numeric = !mapping.fields().get(number).type().isTextual();
        counters[i] =
            tables.newCounter(facets.get(i), field.column(), next.size(), numeric, this::reserve);
      }
    }
  }

  private void finishSegment() {
    for (int i = 0; i < counters.length; i++) {
      SegmentCounter counter = counters[i];
      counters[i] = null;
      if (counter != null) {
        totals[i] = totals[i].plus(counter.finish());
      }
    }
    memory.resultOf(totalBytes());
    memory.holding(totalBytes());
  }

  private void reserve(long bytes) {
    segmentBytes += bytes;
    memory.resultOf(segmentBytes);
  }

  private long totalBytes() {
    long bytes = 0;
    for (FacetCounts counts : totals) {
      bytes += counts.heapBytes();
    }
    return bytes;
  }
}
