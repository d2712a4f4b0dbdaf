package quillstone.search.match;

import quillstone.index.segment.DocWindow;

/** Tells with one load whether a document lies in any of hundreds of ranges. */
final class RangeMap {
  /** With fewer edges, walking along them is as quick. */
  static final int MIN_EDGES = 32;

  private final int[] ranges;

  // A bit for each 64 documents: whether a range has any of them, and whether it has only some.
  private final long[] touched;
  private final long[] cut;

  RangeMap(int[] ranges) {
    this.ranges = ranges;
    var words = new DocWindow(0, (ranges[ranges.length - 1] >> 6) + 1);
    touched = words.bits();
    cut = new long[touched.length];
    for (int i = 0; i < ranges.length; i += 2) {
      words.addRange(ranges[i] >> 6, (ranges[i + 1] + Long.SIZE - 1) >> 6);
    }
    for (int edge : ranges) {
      cut[edge >> 12] |= (long) Integer.signum(edge & (Long.SIZE - 1)) << (edge >> 6);
    }
  }

  /** See {@link DocBatch#retainRanges}. */
  void retain(DocBatch batch, int from) {
    int kept = from;
    long anyCut = 0;
    for (int i = from; i < batch.size; i++) {
      int doc = batch.docs[i];
      batch.docs[kept] = doc;
      batch.impacts[kept] = batch.impacts[i];
      kept += (int) (touched[doc >> 12] >>> (doc >> 6)) & 1;
      anyCut |= cut[doc >> 12] >>> (doc >> 6);
    }
    batch.size = kept;
    if ((anyCut & 1) != 0) {
      batch.retainRanges(ranges, from);
    }
  }
}
