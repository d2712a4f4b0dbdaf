package quillstone.index.segment;

/**
 * The parts of a window that hold its documents, in whole words. A filter on dates leaves a little
 * of each shard, and a long list is then read only there. Owned by one thread, and reused.
 */
public final class Stretches {
  /** With more, or if they hold over a third of the window, all of it is one stretch. */
  private static final int MAX = 64;

  private static final int MAX_ONE_IN = 3;

  /** In words from the window's start, each a start and an end. */
  private final int[] edges = new int[2 * MAX + Long.SIZE + 1];

  private int count;
  private int firstWord;

  /** Finds those of the window as it now is. */
  void find(DocWindow window) {
    firstWord = window.firstWord();
    int found = 0;
    int words = 0;
    for (int first = 0; first < window.words(); first += Long.SIZE) {
      long occupied = window.occupiedWords(first);
      long changes = occupied ^ (occupied << 1 | (found & 1));
      words += Long.bitCount(occupied);
      if (found + Long.bitCount(changes) > 2 * MAX || words * MAX_ONE_IN > window.words()) {
        edges[0] = 0;
        found = 1;
        break;
      }
      for (; changes != 0; changes &= changes - 1) {
        edges[found++] = first + Long.numberOfTrailingZeros(changes);
      }
    }
    edges[found] = window.words();
    count = (found + 1) / 2;
  }

  public int count() {
    return count;
  }

  /** The first document of one of them. */
  public int from(int index) {
    return (firstWord + edges[2 * index]) * Long.SIZE;
  }

  public int to(int index) {
    return (firstWord + edges[2 * index + 1]) * Long.SIZE;
  }

  /** The same as places among the window's words. */
  int firstWord(int index) {
    return edges[2 * index];
  }

  int endWord(int index) {
    return edges[2 * index + 1];
  }
}
