package quillstone.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/**
 * The filter {@code ngram}, in linear time. It gives exactly what Lucene's does, which copies and
 * walks the whole term for each gram.
 */
final class GramFilter extends TokenFilter {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final int min;
  private final int max;
  private final boolean keepsWhole;

  private String word = "";
  private @Nullable State withoutText;
  private boolean owesWhole;
  private int owedStep;

  /** Where the next gram starts, in chars. */
  private int start;

  // In code points: the next gram's size, and what the word has from its start.
  private int size;
  private int left;

  GramFilter(TokenStream input, int min, int max, boolean keepsWhole) {
    super(input);
    this.min = min;
    this.max = max;
    this.keepsWhole = keepsWhole;
  }

  @Override
  public boolean incrementToken() throws IOException {
    while (left < min && !owesWhole) {
      if (!input.incrementToken()) {
        return false;
      }
      beginWord();
    }
    restoreState(withoutText);
    step.setPositionIncrement(owedStep);
    owedStep = 0;
    if (left < min) {
      term.append(word);
      owesWhole = false;
    } else {
      term.append(word, start, word.offsetByCodePoints(start, size));
      if (++size > Math.min(max, left)) {
        start = word.offsetByCodePoints(start, 1);
        size = min;
        left--;
      }
    }
    return true;
  }

  private void beginWord() {
    word = term.toString();
    term.setEmpty();
    withoutText = captureState();
    start = 0;
    size = min;
    left = word.codePointCount(0, word.length());
    owesWhole = keepsWhole && (left < min || left > max);
    owedStep += step.getPositionIncrement();
  }

  @Override
  public void end() throws IOException {
    super.end();
    step.setPositionIncrement(owedStep);
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    left = 0;
    owesWhole = false;
    owedStep = 0;
  }
}
