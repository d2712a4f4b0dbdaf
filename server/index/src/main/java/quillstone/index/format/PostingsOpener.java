package quillstone.index.format;

import quillstone.index.legacy.BucketPostings;
import quillstone.index.segment.Postings;

/** Picks the reader of a term's postings, by their layout and their segment's version. */
final class PostingsOpener {
  private PostingsOpener() {}

  static Postings open(FieldData field, TermEntry term) {
    return switch (PostingsLayout.of(term.size(), field.documents())) {
      case LIST -> new WrittenListPostings(field, term);
      case FLAT ->
          field.isOldest() ? new BucketPostings(field, term) : new FlatPostings(field, term);
      case BITMAP -> new BitmapPostings(field, term);
    };
  }
}
