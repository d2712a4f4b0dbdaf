package quillstone.engine.segment;

import org.apache.lucene.util.BytesRef;

/**
 * For each document, a Bloom filter of the words that stand side by side in it. It tells most of
 * the documents that only hold a phrase's words from those that hold the phrase, without positions.
 */
public interface NeighbourSketch {
  static int hash(BytesRef word) {
    return HashedTerm.hash(word, 0);
  }

  /** Takes the hashes of two words. */
  static long key(int first, int second) {
    long mixed = ((long) first << Integer.SIZE | Integer.toUnsignedLong(second)) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
  }

  /**
   * Of so many documents that the indexes name, keeps those that may have the key, and returns how
   * many they are. The impacts move with the indexes.
   */
  int retain(long key, int[] docs, int[] indexes, int[] impacts, int count);
}
