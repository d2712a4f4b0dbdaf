package quillstone.store;

import java.util.List;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Statistics;

/**
 * All of a node's shards at one moment, with exactly one live version of each document. It never
 * changes, and any thread may read it. Its files stay open until it is closed.
 */
public interface Snapshot extends AutoCloseable {
  ShardSet held();

  /**
   * The shards that may have live documents: those that are held, and what is left of damaged ones.
   */
  default ShardSet present() {
    return held();
  }

  /** Written segments, largest first, and then write buffers. */
  List<SegmentView> views();

  /** What is stored of some documents of one of the {@link #views}, in the order given. */
  List<? extends StoredDocument> documents(Segment segment, int[] docs);

  /** The live totals of a text or keyword field, which is given by its place in the mapping. */
  Statistics.Field totals(int field, ShardSet shards);

  /** For a caller that has it open: it must then be closed once more. */
  Snapshot pinAgain();

  /** Whether puts are waiting for the heap that it holds, so that its reader should give up. */
  default boolean isRecalled() {
    return false;
  }

  /** Never blocks. */
  @Override
  void close();
}
