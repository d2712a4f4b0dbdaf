package quillstone.index.format;

import org.apache.lucene.util.ArrayUtil;

/** One block of {@link WrittenPositions}, decoded. Owned by one thread, and reused. */
final class PositionBlock {
  // The ranks of its postings.
  int firstRank;
  int endRank;

  /** Where each posting's positions start, and where the last one's end. */
  final int[] starts = new int[(1 << WrittenPositions.MAX_SHIFT) + 1];

  int[] positions = new int[0];

  /** At each posting's start, how far it lies behind the one before. All zero between uses. */
  private int[] steps = new int[0];

  int positionCount() {
    return starts[endRank - firstRank];
  }

  /**
   * Turns the places in the block's one text into positions, with no branch on where postings end.
   */
  void splitIntoPostings() {
    int count = positionCount();
    steps = ArrayUtil.grow(steps, count);
    int[] numbers = positions;
    int[] added = steps;
    for (int posting = 1, origin = 0; posting < endRank - firstRank; posting++) {
      int next = numbers[starts[posting] - 1] + 1;
      added[starts[posting]] = next - origin;
      origin = next;
    }
    for (int i = 0, origin = 0; i < count; i++) {
      origin += added[i];
      added[i] = 0;
      numbers[i] -= origin;
    }
  }
}
