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
    if (positions instanceof WrittenPositions written
        && (readInOrder || limitRank <= written.blockPostings())) {
      int step = written.blockPostings();
      firstRank = rank & -step;
      endRank = firstRank;
      do {
        endRank = Math.min(limitRank, endRank + step);
      } while (endRank < limitRank && starts[endRank] - starts[firstRank] < POSITIONS);
      makeRoom();
      written.readNumbers(firstRank, endRank, starts, numbers);
    } else {
      firstRank = rank;
      endRank = rank + 1;
      makeRoom();
      requireNonNull(positions).read(positions.seek(rank), numbers, 1);
    }
  }

  private void makeRoom() {
    numbers =
        ArrayUtil.growNoCopy(numbers, starts[endRank] - starts[firstRank] + 1 + EliasFano.SLACK);
    numbers[0] = -1;
  }
}
