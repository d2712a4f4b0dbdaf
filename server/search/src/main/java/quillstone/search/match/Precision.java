package quillstone.search.match;

/** How closely a batch is scored. Each of the first three is closer and dearer than the last. */
enum Precision {
  /** An upper bound from impacts alone, good to within a rounding error. */
  IMPACTS,

  /**
   * An upper bound to the last bit, from impacts and lengths. It is the score itself if each phrase
   * occurs as often as its words allow, so copies of one form tie here without being read.
   */
  LENGTHS,

  EXACT,

  /** Exactly which documents match, with any score. */
  MATCHES;

  boolean isExact() {
    return this == EXACT || this == MATCHES;
  }
}
