package quillstone.index.format;

import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;

/** Makes the entries of a new segment's postings in one field, mostly without dividing. */
final class EntryMaker {
  private static final int TABLED_FREQUENCIES = 32;
  private static final int NORMS = 1 << Byte.SIZE;

  private final byte[] norms;
  private final ImpactScale scale;

  /** By frequency and then by norm, or 0 until it is needed. */
  private final byte[] impacts = new byte[TABLED_FREQUENCIES * NORMS];

  EntryMaker(byte[] norms, ImpactScale scale) {
    this.norms = norms;
    this.scale = scale;
  }

  /** Makes so many. In the first loop the cache misses overlap. */
  void fill(int[] docs, int[] frequencies, int size, int[] entries) {
    for (int i = 0; i < size; i++) {
      entries[i] = normOf(docs[i]);
    }
    for (int i = 0; i < size; i++) {
      entries[i] = entryOf(docs[i], frequencies[i], entries[i]);
    }
  }

  int entryOf(int doc, int frequency) {
    return entryOf(doc, frequency, normOf(doc));
  }

  private int normOf(int doc) {
    return Byte.toUnsignedInt(norms[doc]);
  }

  private int entryOf(int doc, int frequency, int norm) {
    int impact =
        frequency < TABLED_FREQUENCIES ? Byte.toUnsignedInt(impacts[frequency * NORMS + norm]) : 0;
    return ListPostings.entryOf(doc, impact == 0 ? compute(frequency, norm) : impact);
  }

  private int compute(int frequency, int norm) {
    int impact = scale.impact(frequency, norm);
    if (frequency < TABLED_FREQUENCIES) {
      impacts[frequency * NORMS + norm] = (byte) impact;
    }
    return impact;
  }
}
