package quillstone.postings.rank;

import com.carrotsearch.hppc.IntHashSet;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.LongHeap;
import quillstone.postings.row.Row;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Segment;

/**
 * Scores nominated documents from their rows, and keeps the <em>bar</em>: the bound that a document
 * needs in order to matter. Reading a row costs as much as dozens of postings, so nominees wait,
 * and are then scored best bound first until the next one's bound is below the bar.
 */
final class Verifier {
  /** The wait ends here, since a low bar lets too much through the passes. */
  private static final int MAX_WAITING = 256;

  /** Rows fetched together, so that their cache misses overlap. */
  private static final int ROWS_AT_ONCE = 8;

  /** About 20 microseconds of reading rows. */
  private static final int UNITS_PER_POLL = 1 << 16;

  private static final int OUT_OF_REACH = Integer.MAX_VALUE;

  private final Scope scope;
  private final Segment[] segments;
  private final Scorer scorer;
  private final BoundCompiler bounds;
  private final Workspace workspace = Workspace.get();
  private final BooleanSupplier abandoned;
  private final TopMatches top;

  /** Minus a bound above an <em>address</em>, which is a segment above a document. */
  private final LongHeap waiting;

  private final int[] addresses = new int[ROWS_AT_ONCE];
  private final IntHashSet scored = new IntHashSet(128);
  private int bar;
  private long unitsRead;

  Verifier(
      Scope scope, Scorer scorer, BoundCompiler bounds, TopMatches top, BooleanSupplier abandoned) {
    this.abandoned = abandoned;
    this.scope = scope;
    segments = scope.segments();
    this.scorer = scorer;
    this.bounds = bounds;
    this.top = top;

    waiting = workspace.nominees;
    waiting.clear();
    bar = bounds.units(top.least());
  }

  int bar() {
    return bar;
  }

  /** If the search is no longer wanted, ends it by raising the bar out of reach. */
  void poll() {
    unitsRead = 0;
    if (abandoned.getAsBoolean()) {
      bar = OUT_OF_REACH;
    }
  }

  boolean wasAbandoned() {
    return bar == OUT_OF_REACH;
  }

  void nominate(int segment, Batch batch) {
    for (int i = 0; i < batch.size; i++) {
      long address = (long) segment << Segment.DOCUMENT_BITS | batch.documents[i];
      waiting.push((long) -batch.values[i] << 32 | address);
    }

    if (waiting.size() >= MAX_WAITING) {
      flush();
    }
  }

  void flush() {
    for (int count = takeBest(); count > 0; count = takeBest()) {
      for (int step = 0; step < 2; step++) {
        for (int i = 0; i < count; i++) {
          workspace.touched +=
              segments[segmentOf(addresses[i])].touchDocument(documentOf(addresses[i]), step);
        }
      }
      for (int i = 0; i < count; i++) {
        score(segmentOf(addresses[i]), documentOf(addresses[i]));
      }
      bar = bounds.units(top.least());
      if (unitsRead >= UNITS_PER_POLL) {
        poll();
      }
    }
    waiting.clear();
  }

  private int takeBest() {
    int count = 0;
    while (count < ROWS_AT_ONCE && waiting.size() > 0 && -(waiting.top() >> 32) >= bar) {
      int address = (int) waiting.pop();
      if (!scope.isDead(segmentOf(address), documentOf(address)) && scored.add(address)) {
        addresses[count++] = address;
      }
    }
    return count;
  }

  private void score(int segment, int document) {
    Row row = segments[segment].read(document, workspace.row);
    unitsRead += row.size();
    float score = scorer.score(row, segment);
    if (score >= top.least()) {
      top.offer(score, segments[segment].label(document));
    }
  }

  private static int segmentOf(int address) {
    return address >>> Segment.DOCUMENT_BITS;
  }

  private static int documentOf(int address) {
    return address & (Segment.MAX_DOCUMENTS - 1);
  }
}
