package quillstone.engine.search;

import java.util.concurrent.TimeUnit;
import quillstone.engine.segment.DocWindow;

/**
 * Chooses the length of a search's next window. Long ones are cheapest, but a search can yield or
 * stop only between two, and counting a phrase in long filings takes microseconds for each. A sort
 * also prunes only from its second window on.
 */
final class WindowSizer {
  private static final int MIN_DOCS = 512;

  private static final int FIRST_DOCS = 2048;
  private static final int FACTOR = 4;
  private static final long SHORT_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
  private static final long LONG_NANOS = 2 * FACTOR * SHORT_NANOS;

  private int docs = FIRST_DOCS;
  private long startNanos;

  /** Returns the most documents that the window may have. */
  int start() {
    startNanos = System.nanoTime();
    return docs;
  }

  void end() {
    long nanos = System.nanoTime() - startNanos;
    if (nanos < SHORT_NANOS) {
      docs = Math.min(DocWindow.MAX_DOCS, docs * FACTOR);
    } else if (nanos > LONG_NANOS) {
      docs = Math.max(MIN_DOCS, docs / FACTOR);
    }
  }
}
