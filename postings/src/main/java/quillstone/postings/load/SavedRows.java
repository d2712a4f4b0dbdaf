package quillstone.postings.load;

import java.io.IOException;
import java.util.function.Function;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.PackedSegment;

/** The rows that an earlier process saved of one segment. */
public interface SavedRows {
  /**
   * Has those packed that are still live and that no other has yielded, if there are any.
   *
   * @param maxDocuments the most that the heap has room to pack
   */
  void restore(int maxDocuments, Function<Draft, PackedSegment> pack) throws IOException;
}
