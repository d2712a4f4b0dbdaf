package quillstone.index.format;

import java.util.Arrays;
import quillstone.index.segment.Postings;

/** What an order that {@linkplain DocOrder#onlyDrops only drops} keeps of one list at a time. */
final class DocRenumbering {
  // For each posting that is kept: its new document, and its old rank.
  final int[] docs;
  final int[] ranks;

  /**
   * For each 32 old documents, how many were kept before them, above a bit for each that is kept.
   * It stays in the processor's cache, as a number for each document would not.
   */
  private final long[] groups;

  private final int[] oldDocs;
  private final int firstKept;
  private final int lastKept;

  DocRenumbering(DocOrder order) {
    int size = order.segments().getFirst().size();
    oldDocs = new int[size];
    docs = new int[order.size() + 1];
    ranks = new int[order.size() + 1];
    groups = new long[Math.ceilDiv(size, Integer.SIZE)];
    for (int doc = 0; doc < order.size(); doc++) {
      int old = order.oldDoc(doc);
      long before = groups[old >> 5] == 0 ? (long) doc << Integer.SIZE : 0;
      groups[old >> 5] |= before | 1L << (old & 31);
    }
    firstKept = order.oldDoc(0);
    lastKept = order.oldDoc(order.size() - 1);
  }

  /** Returns how many postings are kept. */
  int take(Postings list) {
    list.readDocs(oldDocs);
    int count = 0;
    for (int rank = rankOf(firstKept, list.size()), end = rankOf(lastKept + 1, list.size());
        rank < end;
        rank++) {
      int old = oldDocs[rank];
      long group = groups[old >> 5];
      int upToIt = (int) group << ~old;
      docs[count] = (int) (group >>> Integer.SIZE) + Integer.bitCount(upToIt) - 1;
      ranks[count] = rank;
      count += upToIt >>> 31;
    }
    return count;
  }

  private int rankOf(int doc, int size) {
    if (doc <= oldDocs[0] || doc > oldDocs[size - 1]) {
      return doc <= oldDocs[0] ? 0 : size;
    }
    int found = Arrays.binarySearch(oldDocs, 0, size, doc);
    return found < 0 ? ~found : found;
  }
}
