package quillstone.index.format;

import static java.util.Objects.requireNonNull;
import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;

/**
 * One term's positions in one source of a rewrite. Reading a posting by itself costs several times
 * what it does as part of its block, so some thousands of positions are decoded at a time. Owned by
 * one thread, and used for term after term.
 */
final class PositionWindow {
  private static final int POSITIONS = 1 << 11;

  private final boolean readInOrder;

  /** By rank, how many positions come before the posting. Only differences count. */
  private int[] starts = new int[0];

  /** After one of no meaning, each of the window's numbers exceeds the one before by its gap. */
  private int[] numbers = new int[0];

  private @Nullable Positions positions;
  private int limitRank;

  // The window's ranks.
  private int firstRank;
  private int endRank;

  /** If not, the window is one posting, which goes straight to its reader. */
  private boolean decoded;

  /** If the ranks will not ascend, it decodes only the posting that is asked for. */
  PositionWindow(boolean readInOrder) {
    this.readInOrder = readInOrder;
  }

  /** Only the ranks from one up to another will be asked for. */
  void open(Postings term, int fromRank, int toRank) {
    positions = term.positions();
    int step = positions instanceof WrittenPositions written ? written.blockPostings() : 1;
    int from = fromRank & -step;
    limitRank = Math.min(term.size(), (toRank + step - 1) & -step);
    firstRank = 0;
    endRank = 0;
    starts = ArrayUtil.growNoCopy(starts, limitRank + 1);
    if (positions instanceof WrittenPositions written) {
      written.readStarts(from, limitRank, starts);
      return;
    }
    for (int rank = from; rank < limitRank; rank++) {
      starts[rank + 1] = starts[rank] + positions.seek(rank);
    }
  }

  int frequency(int rank) {
    return starts[rank + 1] - starts[rank];
  }

  /** Moves to a rank, and tells how many postings from there on can be copied. */
  int cover(int rank) {
    if (rank >= endRank || rank < firstRank) {
      decode(rank);
    }
    return endRank - rank;
  }

  /** Copies the gaps of so many covered postings, and returns where those end. */
  int copy(int rank, int postings, int[] gaps, int at) {
    int from = starts[rank] - starts[firstRank];
    int count = starts[rank + postings] - starts[rank];
    if (!decoded) {
      return readAlone(rank, gaps, at);
    }
    int done = 0;
    do {
      IntVector.fromArray(INTS, numbers, from + done + 1)
          .sub(IntVector.fromArray(INTS, numbers, from + done))
          .intoArray(gaps, at + done);
      done += INTS.length();
    } while (done < count);
    return at + count;
  }

  private void decode(int rank) {
    decoded =
        positions instanceof WrittenPositions written
            && (readInOrder || limitRank <= written.blockPostings())
            && decodeBlocks(written, rank);
    if (!decoded) {
      firstRank = rank;
      endRank = rank + 1;
    }
  }

  /** False if the block is too large, since every source has a window. */
  private boolean decodeBlocks(WrittenPositions written, int rank) {
    int step = written.blockPostings();
    firstRank = rank & -step;
    endRank = firstRank;
    while (endRank < limitRank
        && Integer.compareUnsigned(
                starts[Math.min(limitRank, endRank + step)] - starts[firstRank], POSITIONS)
            <= 0) {
      endRank = Math.min(limitRank, endRank + step);
    }
    if (endRank == firstRank) {
      return false;
    }
    numbers =
        ArrayUtil.growNoCopy(numbers, starts[endRank] - starts[firstRank] + 1 + EliasFano.SLACK);
    written.readNumbers(firstRank, endRank, starts, numbers);
    return true;
  }

  private int readAlone(int rank, int[] gaps, int at) {
    int count = requireNonNull(positions).seek(rank);
    positions.read(count, gaps, at);
    for (int i = at + count - 1; i > at; i--) {
      gaps[i] -= gaps[i - 1];
    }
    gaps[at]++;
    return at + count;
  }
}
