package quillstone.index.search;

import java.text.BreakIterator;
import java.text.CharacterIterator;
import java.util.Locale;

/**
 * Cuts a snippet around a match: whole sentences while they fit, and otherwise whole words.
 * Lucene's own iterators do one or the other, and a sentence of a filing can run to pages.
 *
 * <p>The highlighter asks only for {@link #preceding} and then {@link #following} of each match.
 */
final class Fragments extends BreakIterator {
  private final BreakIterator sentences = getSentenceInstance(Locale.ROOT);
  private final BreakIterator words = getWordInstance(Locale.ROOT);
  private final int maxChars;
  private int length;
  private int start;
  private int end;

  Fragments(int maxChars) {
    this.maxChars = maxChars;
  }

  @Override
  public void setText(CharacterIterator text) {
    sentences.setText(text);
    words.setText((CharacterIterator) text.clone());
    length = text.getEndIndex();
    start = text.getBeginIndex();
    end = start;
  }

  @Override
  public CharacterIterator getText() {
    return sentences.getText();
  }

  @Override
  public int preceding(int offset) {
    int match = offset - 1;
    start = Math.max(end, sentences.preceding(offset));
    end = sentences.following(match);
    if (end - start <= maxChars) {
      for (int next; (next = sentences.next()) != DONE && next - start <= maxChars; ) {
        end = next;
      }
    } else {
      if (match - start > maxChars) {
        start = Math.max(start, words.preceding(offset - maxChars / 2));
      }
      end = Math.min(end, words.following(Math.min(length - 1, Math.max(match, start + maxChars))));
    }
    return start;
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
    return sentences.first();
  }

  @Override
  public int last() {
    return sentences.last();
  }

  @Override
  public int next() {
    return sentences.next();
  }

  @Override
  public int next(int count) {
    return sentences.next(count);
  }

  @Override
  public int previous() {
    return sentences.previous();
  }
}
