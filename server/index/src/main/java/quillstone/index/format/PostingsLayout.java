package quillstone.index.format;

/** How a term's postings are laid out. It follows from their number and the segment's size. */
enum PostingsLayout {
  /** {@link WrittenListPostings}. */
  LIST,

  /** {@link FlatPostings}, or {@code BucketPostings} in a segment of the oldest version. */
  FLAT,

  /** {@link BitmapPostings}. */
  BITMAP;

  /** With more documents than this for each posting, many blocks would be empty. */
  private static final int MAX_FLAT_SPACING = 1 << 14;

  /** At one document in 24 a bitmap takes 5.5 bytes a posting, about as a flat list does. */
  private static final int MAX_BITMAP_SPACING = 24;

  static PostingsLayout of(int postings, int documents) {
    if (postings <= TermEntry.MAX_INLINE_POSTINGS || postings < documents / MAX_FLAT_SPACING) {
      return LIST;
    }
    return postings < documents / MAX_BITMAP_SPACING ? FLAT : BITMAP;
  }

  /** About the most bytes that so many postings take. */
  static long bytesOf(int postings, int documents) {
    long perWordOfBits = Long.BYTES + Integer.BYTES;
    return switch (of(postings, documents)) {
      case LIST -> (long) postings * Integer.BYTES;
      case FLAT ->
          postings * (Character.BYTES + 1L)
              + perWordOfBits
                  * (FlatPostings.groupCount(FlatPostings.shiftOf(postings, documents), documents)
                      + 1);
      case BITMAP -> postings + perWordOfBits * Math.ceilDiv(documents, Long.SIZE);
    };
  }
}
