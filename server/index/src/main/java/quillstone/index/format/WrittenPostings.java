package quillstone.index.format;

import quillstone.index.segment.Postings;

/** Postings of a {@link WrittenField}, in any layout. */
interface WrittenPostings extends Postings {
  TermEntry term();
}
