package quillstone.search.proximity;

import java.util.Arrays;
import quillstone.index.segment.Positions;
import quillstone.search.account.SearchAccount;

/** Where one word of a rule stands in the text at hand, in ascending order. */
public final class WordPositions {
  static final int NONE = Integer.MAX_VALUE;

  /** See {@link Positions#read}. */
  private static final int SLACK = 16;

  int[] positions = new int[0];
  int count;

  private final SearchAccount account;

  /** What {@link #indexFrom} gave last. The next answer is seldom far from it. */
  private int lastIndex;

  WordPositions(SearchAccount account) {
    this.account = account;
  }

  public void clear() {
    count = 0;
  }

  public void add(int position) {
    makeRoom(1);
    positions[count++] = position;
  }

  /** Adds those of the posting with this rank. After a second, they must be {@link #sort}ed. */
  public void add(Positions term, int rank) {
    int frequency = term.seek(rank);
    makeRoom(frequency + SLACK);
    term.read(frequency, positions, count);
    count += frequency;
  }

  public void sort() {
    Arrays.sort(positions, 0, count);
  }

  /** The index of its first position that is at least this one, or else its count. */
  int indexFrom(int position) {
    int index = Math.min(lastIndex, count);
    while (index > 0 && positions[index - 1] >= position) {
      index--;
    }
    while (index < count && positions[index] < position) {
      index++;
    }
    lastIndex = index;
    return index;
  }

  /** Its first position that is at least this one, or else {@link #NONE}. */
  int firstFrom(int position) {
    int index = indexFrom(position);
    return index < count ? positions[index] : NONE;
  }

  /** Whether one of its positions is followed by the other's at a distance in this range. */
  boolean meets(WordPositions other, long least, long most) {
    for (int own = 0, theirs = 0; own < count && theirs < other.count; ) {
      int distance = other.positions[theirs] - positions[own];
      if (((distance - least) | (most - distance)) >= 0) {
        return true;
      }
      int isBehind = (int) ((distance - least) >>> 63);
      theirs += isBehind;
      own += 1 - isBehind;
    }
    return false;
  }

  private void makeRoom(int more) {
    account.poll(more);
    positions = Extents.grown(positions, count + more, account);
  }
}
