package quillstone.index.highlight;

import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.text.StringCharacterIterator;
import java.util.Locale;
import quillstone.model.search.Fetch.Highlight;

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

  /** Most sentences end this near a match, which saves reading as far as the longest may go. */
  private static final int USUAL_SENTENCE_CHARS = 400;

  private final BreakIterator sentences = getSentenceInstance(Locale.ROOT);
  private final BreakIterator words = getWordInstance(Locale.ROOT);
  private final int maxChars;
  private final boolean oneSentence;
  private CharacterIterator text = new StringCharacterIterator("");
  private int end;

  /** A length of 0 asks for one sentence. */
  Fragments(int wantedChars) {
    this.oneSentence = wantedChars == 0;
    this.maxChars = oneSentence ? Highlight.MAX_FRAGMENT_CHARS : wantedChars;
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
    return cutAround(offset, oneSentence ? USUAL_SENTENCE_CHARS : maxChars);
  }

  /** Finds the snippet's end and returns its start, reading further ahead only if it must. */
  private int cutAround(int offset, int ahead) {
    int from = Math.max(Math.min(end, offset - 1), offset - maxChars - MARGIN);
    String near = read(from, Math.min(text.getEndIndex(), offset + ahead + MARGIN));
    int match = offset - 1 - from;
    sentences.setText(near);
    int start = 0;
    int stop = sentences.next();
    for (; stop <= match; stop = sentences.next()) {
      start = stop;
    }
    if (ahead < maxChars && stop > match + ahead) {
      return cutAround(offset, maxChars);
    }
    if (stop - start <= maxChars) {
      for (int next;
          !oneSentence && (next = sentences.next()) != DONE && next - start <= maxChars; ) {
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
