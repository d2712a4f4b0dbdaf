package quillstone.index.segment;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;

/** One field of one segment. A date or number has no terms, and a text has no column. */
public interface FieldIndex {
  /** The {@link #length} of a field in which the document has no value. */
  int ABSENT = -1;

  int PREFETCH_STEPS = 2;

  /** How many terms a text has, or how many different values any other field has. */
  int length(int doc);

  /** The documents that have a value in the field. The caller must not change the set. */
  DocWindow withValue();

  /** The length as BM25 sees it: see {@link ImpactScale#length}. */
  int norm(int doc);

  /** Keeps the documents with this norm. */
  default void retainNorm(DocWindow window, int norm) {
    window.retainIf(doc -> norm(doc) == norm);
  }

  ImpactScale impactScale();

  /** Null if no document has the term. */
  @Nullable Postings postings(BytesRef term);

  default @Nullable Postings postings(HashedTerm term) {
    return postings(term.text());
  }

  /** Asks for what {@link #postings} will read. Each step needs the one before to be loaded. */
  default void prefetch(HashedTerm[] terms, int count, int step, Prefetcher prefetcher) {}

  /** The terms from one, included, up to another or to the end, in any order. */
  TermCursor terms(BytesRef from, @Nullable BytesRef to);

  /** Whether those come in order, and are found without reading the others. */
  default boolean hasSortedTerms() {
    return false;
  }

  /** All terms, in the order of their bytes. */
  TermCursor sortedTerms();

  /** Whether it has the {@link #pair}s of the word with these postings, which are its own. */
  default boolean isCommon(Postings word) {
    return false;
  }

  /** The postings, without positions, of one common word right after another. Null if none. */
  default @Nullable Postings pair(Postings first, Postings second) {
    return null;
  }

  /** Null unless it keeps them. */
  default @Nullable DocumentRows rows() {
    return null;
  }

  Column column();
}
