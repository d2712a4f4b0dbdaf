package quillstone.index.format;

import java.util.Arrays;

/**
 * The stretch of a source's documents outside which a rewrite keeps none. One that takes only some
 * shards skips the rest of each list.
 */
record KeptRange(int from, int to) {
  static KeptRange of(int[] newDocs) {
    int from = 0;
    int to = newDocs.length;
    while (from < to && newDocs[from] == DocOrder.DROPPED) {
      from++;
    }
    while (from < to && newDocs[to - 1] == DocOrder.DROPPED) {
      to--;
    }
    return new KeptRange(from, to);
  }

  /** Where it begins among so many ascending documents, which are at least one. */
  int startIn(int[] docs, int size) {
    return rankOf(from, docs, size);
  }

  int endIn(int[] docs, int size) {
    return rankOf(to, docs, size);
  }

  private static int rankOf(int doc, int[] docs, int size) {
    if (doc <= docs[0] || doc > docs[size - 1]) {
      return doc <= docs[0] ? 0 : size;
    }
    int found = Arrays.binarySearch(docs, 0, size, doc);
    return found < 0 ? ~found : found;
  }
}
