package quillstone.search.facet;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.model.search.BucketDetail;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;

/**
 * Counts buckets that lie within others, or have others within them. A <em>cell</em> is one bucket
 * in one slot, and is itself a slot of the inner counter.
 */
final class NestedCounter implements SlotCounter {
  private static final int BATCH = 512;
  private static final int NONE = -1;

  /** What a cell takes beside its part of the result. */
  private static final int CELL_BYTES = 48;

  private final BucketIds buckets;
  private final @Nullable SlotCounter inner;
  private final CountContext context;

  /** By slot and bucket. Null if there is one slot, so that a cell's number is its bucket's id. */
  private final @Nullable LongIntHashMap cells;

  /** Each slot's latest cell. */
  private final IntArrayList lastCells = new IntArrayList();

  // For each cell: its slot's cell before it, its bucket, and its count.
  private final IntArrayList earlierCells = new IntArrayList();
  private final IntArrayList ids = new IntArrayList();
  private long[] counts = new long[0];

  // What waits for the inner counter.
  private final int[] batchDocs = new int[BATCH];
  private final int[] batchCells = new int[BATCH];
  private int batched;

  private @Nullable Column column;

  NestedCounter(Facet facet, @Nullable SlotCounter inner, CountContext context, boolean outermost) {
    context.account.charge(2L * BATCH * Integer.BYTES);
    this.inner = inner;
    this.context = context;
    buckets = new BucketIds(facet, context);
    cells = outermost ? null : new LongIntHashMap();
  }

  @Override
  public void addSlot(int slot) {
    lastCells.add(NONE);
  }

  @Override
  public void startSegment(Segment segment) {
    column = buckets.startSegment(segment);
    if (inner != null) {
      inner.startSegment(segment);
    }
  }

  @Override
  public void count(int[] docs, int[] slots, int size) {
    for (int i = 0; column == null && i < size; i++) {
      addMissing(docs[i], slots[i]);
    }
    for (int i = 0; column != null && i < size; i++) {
      int id = buckets.onlyOf(docs[i]);
      if (id == BucketIds.UNKNOWN) {
        addFromColumn(column, docs[i], slots[i]);
      } else {
        add(docs[i], slots[i], id);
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
    var placed = new LongArrayList();
    var others = new ArrayList<Integer>();
    for (int cell = lastCells.get(slot); cell != NONE; cell = earlierCells.get(cell)) {
      context.account.poll(CELL_BYTES);
      int place = buckets.placeOf(ids.get(cell));
      if (place == BucketIds.UNKNOWN) {
        others.add(cell);
      } else {
        placed.add((long) place << Integer.SIZE | cell);
      }
    }
    placed.sort();
    others.sort(Comparator.comparing(cell -> buckets.keyOf(ids.get(cell))));
    return countsOf(placed.size(), i -> (int) placed.get(i))
        .plus(countsOf(others.size(), others::get));
  }

  private FacetCounts countsOf(int size, IntUnaryOperator cellsInOrder) {
    var builder = new FacetCounts.Builder(buckets.numeric, size);
    var details = new ArrayList<BucketDetail>(inner == null ? 0 : size);
    for (int i = 0; i < size; i++) {
      int cell = cellsInOrder.applyAsInt(i);
      BytesRef key = buckets.keyOf(ids.get(cell));
      context.reserve(key.length);
      builder.add(key.bytes, key.offset, key.offset + key.length, counts[cell]);
      if (inner != null) {
        details.add(inner.detailOf(cell));
      }
    }
    return builder.build().withDetails(details);
  }

  /** A document's numbers ascend, so those of one bucket are neighbours. */
  private void addFromColumn(Column values, int doc, int slot) {
    int last = NONE;
    for (int at = values.start(doc), end = values.start(doc + 1); at < end; at++) {
      int id = buckets.ofOrdinal(values.ordinal(at));
      if (id != last) {
        add(doc, slot, id);
      }
      last = id;
    }
    if (last == NONE) {
      addMissing(doc, slot);
    }
  }

  private void addMissing(int doc, int slot) {
    int id = buckets.ofMissing();
    if (id != BucketIds.UNKNOWN) {
      add(doc, slot, id);
    }
  }

  private void add(int doc, int slot, int id) {
    long key = (long) slot << Integer.SIZE | id;
    int cell = cells == null ? id : cells.getOrDefault(key, ids.size());
    if (cell == ids.size()) {
      addCell(key, slot, id);
    }
    counts[cell]++;
    batchDocs[batched] = doc;
    batchCells[batched++] = cell;
    if (batched == BATCH) {
      flush();
    }
  }

  private void addCell(long key, int slot, int id) {
    int cell = ids.size();
    context.account.charge(CELL_BYTES);
    context.reserve(FacetCounts.BUCKET_BYTES);
    if (cells != null) {
      cells.put(key, cell);
    }
    ids.add(id);
    earlierCells.add(lastCells.set(slot, cell));
    if (cell == counts.length) {
      counts = Arrays.copyOf(counts, 2 * cell + 1);
      ids.ensureCapacity(counts.length);
      earlierCells.ensureCapacity(counts.length);
    }
    if (inner != null) {
      context.reserve(BucketDetail.Inner.FRAME_BYTES);
      inner.addSlot(cell);
    }
  }

  private void flush() {
    context.account.poll(batched);
    if (inner != null) {
      inner.count(batchDocs, batchCells, batched);
    }
    batched = 0;
  }
}
