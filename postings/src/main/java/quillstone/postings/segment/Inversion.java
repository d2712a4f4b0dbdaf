package quillstone.postings.segment;

import java.lang.foreign.Arena;

/** Where a packed segment gets its postings, and what they were worked out with. */
interface Inversion {
  /** They decide the buckets of {@link Pairs}. */
  Totals totals();

  Impacts[] impacts();

  PackedTerms pack(Arena arena);
}
