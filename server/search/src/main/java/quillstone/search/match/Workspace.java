package quillstone.search.match;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import quillstone.index.segment.DocWindow;
import quillstone.search.account.SearchAccount;

/**
 * The heap of one plan's matchers, all of it charged to the search. Phrases are counted one at a
 * time, so they share two arrays, and neither is much longer than one document.
 */
final class Workspace {
  private static final int[] EMPTY = new int[0];

  final SearchAccount account;

  /** Of a phrase's words, in the document at hand. */
  int[] positions = EMPTY;

  /** Where an exact phrase may begin, in a few documents. */
  int[] starts = EMPTY;

  private long matcherBytes;

  Workspace(SearchAccount account) {
    this.account = account;
  }

  /** Charges for something that lives as long as the present tree of matchers. */
  void chargeMatchers(long bytes) {
    matcherBytes += bytes;
    account.charge(bytes);
  }

  /** The same for a bitmap of the scope's documents. */
  void chargeSet(Scope scope) {
    chargeMatchers(DocWindow.bytesOf(scope.to() - scope.from()));
  }

  /** A new tree of matchers takes the place of the last. */
  void dropMatchers() {
    account.refund(matcherBytes);
    matcherBytes = 0;
  }

  /** Makes room for so many positions, and may lose those that were there. */
  void growPositions(int count) {
    if (count > positions.length) {
      int length = chargeGrowth(positions, count);
      positions = EMPTY;
      positions = new int[length];
    }
  }

  /** Makes room for so many starts, and keeps those that were there. */
  void growStarts(int count) {
    if (count > starts.length) {
      starts = Arrays.copyOf(starts, chargeGrowth(starts, count));
    }
  }

  private int chargeGrowth(int[] array, int count) {
    int length = ArrayUtil.oversize(count, Integer.BYTES);
    account.charge((long) Integer.BYTES * (length - array.length));
    return length;
  }
}
