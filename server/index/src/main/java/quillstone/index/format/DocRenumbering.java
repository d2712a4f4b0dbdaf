package quillstone.index.format;

import java.util.Arrays;
import quillstone.index.segment.Postings;

/** What an order that {@linkplain DocOrder#onlyDrops only drops} keeps of one list at a time. */
final class DocRenumbering {
  // For each posting that is kept: its new document, and its old rank.
  final int[] docs;
  final int[] ranks;

  private final int[] newDocs;
  private final int firstKept;
  private final int lastKept;

  DocRenumbering(DocOrder order) {
    int size = order.segments().getFirst().size();
    docs = new int[size];
    ranks = new int[size];
    newDocs = order.newDocsOf(0);
    firstKept = order.oldDoc(0);
    lastKept = order.oldDoc(order.size() - 1);
  }

  /** Returns how many postings are kept. */
  int take(Postings list) {
    list.readDocs(docs);
    int count = 0;
    for (int rank = rankOf(firstKept, list.size()), end = rankOf(lastKept + 1, list.size());
        rank < end;
        rank++) {
      int doc = newDocs[docs[rank]];
      docs[count] = doc;
      ranks[count] = rank;
      count += ~doc >>> 31;
    }
    return count;
  }

  private int rankOf(int doc, int size) {
    if (doc <= docs[0] || doc > docs[size - 1]) {
      return doc <= docs[0] ? 0 : size;
    }
    int found = Arrays.binarySearch(docs, 0, size, doc);
    return found < 0 ? ~found : found;
  }
}
