package quillstone.search;

import java.util.concurrent.TimeUnit;
import quillstone.index.segment.DocWindow;

/**
 * Chooses the length of a search's next window. Long ones are cheapest, but a search can yield or
 * stop only between two, and counting a phrase in long filings takes microseconds for each. A sort
 * also prunes only from its second window on.
 */
final class WindowSizer {
  private static final int MIN_DOCS = 512;

  /** To read a long filing's text takes as long as to count thousands of postings. */
  private static final int MIN_DOCS_OF_TEXT = Long.SIZE;

  private static final int FIRST_DOCS = 2048;

  /** After a first window of this share, a search is still worth splitting. */
  private static final int FIRST_ONE_IN = 8;

  private static final double SPARE = 1.2;
  private static final int FACTOR = 4;
  private static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long LONG_NANOS = 2 * FACTOR * SHORT_NANOS;

  private final int minDocs;
  private int docs;
  private long startNanos;

  /**
   * Sizes the windows of a search of so many documents.
   *
   * @param startsShort whether it sorts or reads positions
   * @param readsText whether it reads its candidates' stored text
   */
  WindowSizer(double documents, boolean startsShort, boolean readsText) {
    int share = (int) (documents / FIRST_ONE_IN) & -Long.SIZE;
    int first = startsShort ? FIRST_DOCS : Math.clamp(share, FIRST_DOCS, DocWindow.MAX_DOCS);
    minDocs = readsText ? MIN_DOCS_OF_TEXT : MIN_DOCS;
    docs = readsText ? minDocs : first;
  }

  /** Returns the most documents that the window may have, if about so many are needed. */
  int start(double needed) {
    startNanos = System.nanoTime();
    return (int) Math.min(docs, MIN_DOCS + SPARE * needed) & -Long.SIZE;
  }

  void end() {
    long nanos = System.nanoTime() - startNanos;
    if (nanos < SHORT_NANOS) {
      docs = Math.min(DocWindow.MAX_DOCS, docs * FACTOR);
    } else if (nanos > LONG_NANOS) {
      docs = Math.max(minDocs, (docs / FACTOR) & -Long.SIZE);
    }
  }
}
