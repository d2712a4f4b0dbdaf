package quillstone.index.highlight;

import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.text.StringCharacterIterator;
import java.util.Locale;

/**
 * Cuts a snippet around a match: whole sentences while they fit, and otherwise whole words.
 * Lucene's own iterators do one or the other, and a sentence of a filing can run to pages. It reads
 * no further from the match than a snippet can reach.
 *
 * <p>The highlighter asks only for {@link #preceding} and then {@link #following} of each match.
 */
final class Fragments extends BreakIterator {
  /** Enough beyond a snippet to finish its last word, and to tell whether a sentence ends there. */
  private static final int MARGIN = 40;

  private final BreakIterator sentences = getSentenceInstance(Locale.ROOT);
  private final BreakIterator words = getWordInstance(Locale.ROOT);
  private final int maxChars;
  private CharacterIterator text = new StringCharacterIterator("");
  private int end;

  Fragments(int maxChars) {
    this.maxChars = maxChars;
  }

  @Override
  public void setText(CharacterIterator newText) {
    text = newText;
    end = text.getBeginIndex();
  }

  @Override
  public CharacterIterator getText() {
    return text;
  }

  @Override
  public int preceding(int offset) {
    long span = (long) maxChars + MARGIN;
    int from = (int) Math.max(Math.min(end, offset - 1), offset - span);
    String near = read(from, (int) Math.min(text.getEndIndex(), offset + span));
    int match = offset - 1 - from;
    sentences.setText(near);
    int start = 0;
    int stop = sentences.next();
    for (; stop <= match; stop = sentences.next()) {
      start = stop;
    }
    if (stop - start <= maxChars) {
      for (int next; (next = sentences.next()) != DONE && next - start <= maxChars; ) {
        stop = next;
      }
    } else {
      words.setText(near);
      if (match - start > maxChars) {
        start = Math.max(start, words.preceding(match + 1 - maxChars / 2));
      }
      stop =
          Math.min(stop, words.following(Math.clamp(start + maxChars, match, near.length() - 1)));
    }
    end = from + stop;
    return from + start;
  }

  @Override
  public int following(int offset) {
    return end;
  }

  @Override
  public int current() {
    return end;
  }

  @Override
  public int first() {
    end = text.getBeginIndex();
    return end;
  }

  @Override
  public int last() {
    end = text.getEndIndex();
    return end;
  }

  @Override
  public int next() {
    throw new UnsupportedOperationException();
  }

  @Override
  public int next(int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int previous() {
    throw new UnsupportedOperationException();
  }

  private String read(int from, int to) {
    char[] chars = new char[to - from];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = text.setIndex(from + i);
    }
    return new String(chars);
  }
}
