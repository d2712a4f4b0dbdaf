package quillstone.index.buffer;

import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import quillstone.index.segment.DocWindow;
import quillstone.model.cluster.ShardSet;

/** Cuts a window of a write buffer down to some shards, whose documents are in no order there. */
final class ShardFilter {
  /** The array of shards must have so many places from its last document on. */
  static final int SLACK = Long.SIZE;

  /** With more runs of shards, it is quicker to ask about each document. */
  private static final int MAX_RUNS = 16;

  private ShardFilter() {}

  static void retain(DocWindow window, int[] shards, ShardSet wanted) {
    int[] edges = new int[2 * MAX_RUNS];
    int count = 0;
    for (int first = wanted.next(0); first >= 0; first = wanted.next(edges[count - 1])) {
      if (count == edges.length) {
        window.retainIf(doc -> wanted.contains(shards[doc]));
        return;
      }
      edges[count++] = first;
      edges[count++] = wanted.nextAbsent(first);
    }
    long[] bits = window.bits();
    for (int word = 0; word < window.words(); word++) {
      long kept = 0;
      for (int run = 0; run < count && bits[word] != 0; run += 2) {
        kept |= within(shards, (window.firstWord() + word) * Long.SIZE, edges[run], edges[run + 1]);
      }
      bits[word] &= kept;
    }
  }

  /** A bit for each of 64 documents, set if its shard is from one up to another. */
  private static long within(int[] shards, int firstDoc, int from, int to) {
    long found = 0;
    for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
      IntVector places = IntVector.fromArray(INTS, shards, firstDoc + lane).sub(from);
      found |= places.compare(VectorOperators.ULT, to - from).toLong() << lane;
    }
    return found;
  }
}
