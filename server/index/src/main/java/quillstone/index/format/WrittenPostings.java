package quillstone.index.format;

/** Postings of a {@link WrittenField}, in any layout. */
interface WrittenPostings {
  TermEntry term();
}
