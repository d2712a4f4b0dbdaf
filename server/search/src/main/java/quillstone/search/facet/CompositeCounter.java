package quillstone.search.facet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.search.BucketDetail;
import quillstone.model.search.CompositeKeys;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/**
 * Counts a {@link Facet.Composite}, which has only slot 0. It holds at most twice its size in
 * buckets, and then drops the later half.
 *
 * <p>Invariant: no key past the last that was kept then is counted again, so a bucket that is kept
 * has missed no document.
 */
final class CompositeCounter implements SlotCounter {
  private static final int BATCH = 512;
  private static final int CELL_BYTES = 112;

  /** One bucket. */
  private static final class Cell {
    final BytesRef key;
    final int innerSlot;
    long count;

    Cell(BytesRef key, int innerSlot) {
      this.key = key;
      this.innerSlot = innerSlot;
    }
  }

  private final int size;
  private final @Nullable SlotCounter inner;
  private final CountContext context;
  private final List<CompositeSource> sources;
  private final List<List<BytesRef>> parts = new ArrayList<>();
  private final BytesRefBuilder key = new BytesRefBuilder();
  private final Map<BytesRef, Cell> cells = new HashMap<>();
  private final BytesRef after;
  private @Nullable BytesRef last;
  private int innerSlots;

  // What waits for the inner counter.
  private final int[] batchDocs = new int[BATCH];
  private final int[] batchSlots = new int[BATCH];
  private int batched;

  CompositeCounter(Facet.Composite facet, @Nullable SlotCounter inner, CountContext context) {
    context.account.charge(2L * BATCH * Integer.BYTES);
    this.inner = inner;
    this.context = context;
    size = facet.size();
    sources = facet.sources().stream().map(each -> new CompositeSource(each, context)).toList();
    after = CompositeKeys.of(facet.sources(), facet.after());
  }

  @Override
  public void addSlot(int slot) {}

  @Override
  public void startSegment(Segment segment) {
    sources.forEach(source -> source.startSegment(segment));
    sources.getFirst().narrow(after, last);
    if (inner != null) {
      inner.startSegment(segment);
    }
  }

  @Override
  public void count(int[] docs, int[] slots, int count) {
    for (int i = 0; i < count; i++) {
      parts.clear();
      while (parts.size() < sources.size() && (parts.isEmpty() || !parts.getLast().isEmpty())) {
        parts.add(sources.get(parts.size()).partsOf(docs[i]));
      }
      if (!parts.getLast().isEmpty()) {
        key.clear();
        combine(docs[i], 0);
      }
    }
  }

  @Override
  public void finishSegment() {
    flush();
    if (inner != null) {
      inner.finishSegment();
    }
  }

  @Override
  public FacetCounts countsOf(int slot) {
    List<Cell> first = sorted().subList(0, Math.min(size, cells.size()));
    var builder = new FacetCounts.Builder(/* numeric= */ false, first.size());
    var details = new ArrayList<BucketDetail>(inner == null ? 0 : first.size());
    for (Cell cell : first) {
      context.reserve((long) FacetCounts.BUCKET_BYTES + cell.key.length);
      builder.add(cell.key.bytes, cell.count);
      if (inner != null) {
        details.add(inner.detailOf(cell.innerSlot));
      }
    }
    return builder.build().withDetails(details);
  }

  private void combine(int doc, int source) {
    if (source == parts.size()) {
      add(doc, key.get());
      return;
    }
    int length = key.length();
    List<BytesRef> choices = parts.get(source);
    for (int i = 0; i < choices.size(); i++) {
      key.setLength(length);
      key.append(choices.get(i));
      combine(doc, source + 1);
    }
  }

  private void add(int doc, BytesRef whole) {
    context.account.poll(whole.length);
    if (whole.compareTo(after) <= 0 || (last != null && whole.compareTo(last) > 0)) {
      return;
    }
    Cell cell = cells.get(whole);
    if (cell == null) {
      context.account.charge((long) CELL_BYTES + whole.length);
      cell = new Cell(BytesRef.deepCopyOf(whole), innerSlots);
      cells.put(cell.key, cell);
      if (inner != null) {
        context.account.charge(BucketDetail.Inner.FRAME_BYTES);
        inner.addSlot(innerSlots++);
      }
    }
    cell.count++;
    batchDocs[batched] = doc;
    batchSlots[batched++] = cell.innerSlot;
    if (batched == BATCH) {
      flush();
    }
    if (cells.size() > 2L * size) {
      dropLaterHalf();
    }
  }

  private void dropLaterHalf() {
    List<Cell> all = sorted();
    for (Cell dropped : all.subList(size, all.size())) {
      cells.remove(dropped.key);
      context.account.refund((long) CELL_BYTES + dropped.key.length);
    }
    last = all.get(size - 1).key;
    sources.getFirst().narrow(after, last);
  }

  private List<Cell> sorted() {
    context.account.poll((long) CELL_BYTES * cells.size());
    var all = new ArrayList<>(cells.values());
    all.sort(Comparator.comparing(cell -> cell.key));
    return all;
  }

  private void flush() {
    if (inner != null) {
      inner.count(batchDocs, batchSlots, batched);
    }
    batched = 0;
  }
}
