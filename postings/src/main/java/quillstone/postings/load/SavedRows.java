package quillstone.postings.load;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.PackedSegment;

/** The rows that an earlier process saved of one segment. */
public interface SavedRows {
  /**
   * Those that are still live, and that no other has yielded. Null if none can be used.
   *
   * @param maxDocuments the most that the heap has room for
   */
  @Nullable Draft read(int maxDocuments) throws IOException;

  /** Learns which segment has been made of them. */
  void packedAs(PackedSegment segment);
}
