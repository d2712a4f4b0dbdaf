package quillstone.search.match;

import quillstone.index.segment.DocWindow;
import quillstone.index.segment.IdOrder;

/** So many of a segment's documents, which win every tie with its others. */
record LowestIds(int count, DocWindow docs) {
  static LowestIds of(IdOrder order, int count, int segmentSize) {
    var docs = new DocWindow(0, segmentSize);
    for (int rank = 0; rank < count; rank++) {
      docs.add(order.doc(rank));
    }
    return new LowestIds(count, docs);
  }
}
