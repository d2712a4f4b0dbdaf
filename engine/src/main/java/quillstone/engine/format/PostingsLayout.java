package quillstone.engine.format;

/** How a term's postings are laid out. It follows from their number and the segment's size. */
enum PostingsLayout {
  /** An int for each posting. */
  LIST,

  /** A bit for each document, the rank at each 64th document, and an impact for each posting. */
  BITMAP,

  /** Like a bitmap, with an impact for each document, so that finding one is a single load. */
  DENSE;

  private static final int MIN_BITMAP_POSTINGS = 32;

  /** At one document in 32 a bitmap takes 7 bytes a posting, and at one in 8 a dense one 9.5. */
  static PostingsLayout of(int postings, int documents) {
    if (postings < MIN_BITMAP_POSTINGS || postings < documents / 32) {
      return LIST;
    }
    return postings < documents / 8 ? BITMAP : DENSE;
  }

  long bytes(int postings, int documents) {
    long words = Math.ceilDiv(documents, Long.SIZE);
    return switch (this) {
      case LIST -> (long) postings * Integer.BYTES;
      case BITMAP -> words * (Long.BYTES + Integer.BYTES) + postings;
      case DENSE -> words * (Long.BYTES + Integer.BYTES + Long.SIZE);
    };
  }
}
