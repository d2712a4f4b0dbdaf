package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;

/** What a window's documents have to reach. It may rise while the window is pruned. */
interface Bar {
  /** The need of the whole query. */
  double need();

  /** Whether the need is still that of a floor. */
  default boolean isFloor() {
    return false;
  }

  /** How many hits are wanted, or 0 if none can be offered. */
  default int limit() {
    return 0;
  }

  /** Scores documents that have left the window, each with its bound, so the need may rise. */
  default void offer(DocBatch likely) {}

  /** Whether the pruner may keep documents back. If so, it is told to finish later. */
  default boolean awaits(SumPruner pruner) {
    return false;
  }

  /** Null unless a document that only ties with the bar may lose. */
  default @Nullable TieBar ties() {
    return null;
  }

  /** Removes documents that no bound can tell from hits, if it knows a cheap way. */
  default void removeTies(DocWindow window) {}

  /** Whether many do tie, so that each hit that is offered spares others. */
  default boolean meetsTies() {
    return false;
  }
}
