package quillstone.search.highlight;

import com.carrotsearch.hppc.IntArrayList;
import quillstone.index.segment.Bisection;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.SnippetCutter.Span;
import quillstone.search.proximity.RuleFinder;

/**
 * Where a rule's words start in one text after another, by their positions. It looks no further
 * into a text than it has been asked. One search owns it.
 *
 * <p>Skimming skips words uncounted, so it tells only which terms share a position. The nth such
 * group is then at the nth position that the index has for any of the words.
 */
final class WordStarts implements MatchFinder.Goal {
  /** Analysis cannot pause. So each look starts afresh, and goes so many times as far. */
  private static final int GROWTH = 4;

  /** A start and a position, in lists that grow. */
  private static final int WORD_BYTES = 16;

  private final SoughtTerms sought;
  private final RuleFinder finder;
  private final FieldText text;
  private final SearchAccount account;

  // For each position that has any of the words: the first char of those, and what analysis gave.
  private final IntArrayList starts = new IntArrayList();
  private final IntArrayList analyzedPositions = new IntArrayList();

  private int chargedWords;
  private boolean skims;
  private int[] indexedPositions = {};

  /** All the words up to this position are known. */
  private long knownUpTo;

  WordStarts(SoughtTerms sought, RuleFinder finder, FieldText text, SearchAccount account) {
    this.sought = sought;
    this.finder = finder;
    this.text = text;
    this.account = account;
  }

  /** Turns to what the text and the finder now hold. */
  void reset() {
    skims = sought.skimmerOf(text) != null || !sought.openings().isEmpty();
    indexedPositions = skims ? finder.positions() : new int[0];
    knownUpTo = -1;
  }

  /** Finds the words up to this position, at least. */
  void findUpTo(int position) {
    if (position > knownUpTo) {
      knownUpTo = Math.max(position, GROWTH * knownUpTo);
      starts.elementsCount = 0;
      analyzedPositions.elementsCount = 0;
      MatchFinder.find(sought, text, new Span(0, text.length()), this, account);
      knownUpTo = haveEnough() ? knownUpTo : Integer.MAX_VALUE;
    }
  }

  boolean isEmpty() {
    return starts.isEmpty();
  }

  /** Of the first word at this position or after it. */
  int firstFrom(int position) {
    return startOf(countBefore(position));
  }

  /** Of the last word at this position or before it. */
  int lastUpTo(int position) {
    return startOf(countBefore(position + 1L) - 1);
  }

  private int countBefore(long position) {
    return Bisection.first(0, starts.size(), word -> positionOf(word) >= position);
  }

  private int startOf(int word) {
    return starts.get(Math.clamp(word, 0, starts.size() - 1));
  }

  private int positionOf(int word) {
    if (!skims) {
      return analyzedPositions.get(word);
    }
    return word < indexedPositions.length ? indexedPositions[word] : Integer.MAX_VALUE;
  }

  @Override
  public void add(String term, int start, int end, int position) {
    if (sought.clauseOf(term) == SoughtTerms.NO_CLAUSE) {
      return;
    }
    int last = starts.size() - 1;
    if (last >= 0 && analyzedPositions.get(last) == position) {
      starts.set(last, Math.min(start, starts.get(last)));
      return;
    }
    if (starts.size() == chargedWords) {
      chargedWords++;
      account.charge(WORD_BYTES);
    }
    starts.add(start);
    analyzedPositions.add(position);
  }

  @Override
  public boolean haveEnough() {
    return !starts.isEmpty() && positionOf(starts.size() - 1) > knownUpTo;
  }

  @Override
  public boolean hasEnough(int clause) {
    return false;
  }

  @Override
  public long awaitsUpTo() {
    return -1;
  }

  @Override
  public long countsUpTo() {
    return -1;
  }
}
