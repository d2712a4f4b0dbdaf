package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;

/** What a window's documents have to reach. It may rise while the window is pruned. */
interface Bar {
  /** The need of the whole query. */
  double need();

  /** How many hits are wanted, or 0 if none can be offered. */
  default int limit() {
    return 0;
  }

  /** Scores some of the window's documents ahead of the others, so that the need may rise. */
  default void offerEarly(DocBatch likely) {}

  /** Null unless a document that only ties with the bar may lose. */
  default @Nullable TieBar ties() {
    return null;
  }

  /** Removes documents that no bound can tell from hits, if it knows a cheap way. */
  default void removeTies(DocWindow window) {}
}
