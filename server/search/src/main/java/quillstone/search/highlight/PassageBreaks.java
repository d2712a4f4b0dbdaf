package quillstone.search.highlight;

import quillstone.model.search.ProximityRule.Passage;

/**
 * Where the sentences and paragraphs of a text end, for a search within one. In doubt there is no
 * end, since a lawyer would rather read a case too many than miss one.
 */
final class PassageBreaks {
  private static final String CLOSERS = "\"')]\u2019\u201D";
  private static final String FULL_STOPS = "\u3002\uFF01\uFF1F\u0964";
  private static final char PARAGRAPH_SEPARATOR = '\u2029';

  /** No page is so wide, so a longer line was not broken to fit one. */
  private static final int MAX_WRAPPED_CHARS = 132;

  private final FieldText text;

  PassageBreaks(FieldText text) {
    this.text = text;
  }

  /** Whether a passage ends between the starts of two words. */
  boolean isAnyBetween(Passage passage, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text.bytes()[at] < 'A'
          && text.bytes()[at] != ' '
          && (endsParagraph(at) || (passage == Passage.SENTENCE && endsSentence(at)))) {
        return true;
      }
    }
    return false;
  }

  private boolean endsParagraph(int at) {
    if (text.charAt(at) != '\n') {
      return text.isBetweenValues(at) || text.charAt(at) == PARAGRAPH_SEPARATOR;
    }
    int next = at + 1;
    while (next < text.length() && text.charAt(next) != '\n' && isSpace(next)) {
      next++;
    }
    if (next == text.length() || text.charAt(next) == '\n') {
      return true;
    }
    int start = at;
    while (start > 0
        && at - start <= MAX_WRAPPED_CHARS
        && text.charAt(start - 1) != '\n'
        && !text.isBetweenValues(start - 1)) {
      start--;
    }
    int last = Math.max(start, at - 1);
    while (last > start && (isSpace(last) || CLOSERS.indexOf(text.charAt(last)) >= 0)) {
      last--;
    }
    return at - start > MAX_WRAPPED_CHARS
        || (next > at + 1 && !isSpace(start) && endsSentence(last));
  }

  private boolean endsSentence(int at) {
    char sign = text.charAt(at);
    if (sign != '.' && sign != '!' && sign != '?') {
      return FULL_STOPS.indexOf(sign) >= 0;
    }
    int end = at + 1;
    while (end < text.length() && CLOSERS.indexOf(text.charAt(end)) >= 0) {
      end++;
    }
    int next = end;
    while (next < text.length() && isSpace(next)) {
      next++;
    }
    int word = afterOpeners(next);
    return next > end
        && isLetter(word)
        && !Character.isLowerCase(text.charAt(word))
        && !(sign == '.' && followsAbbreviation(at, word));
  }

  private int afterOpeners(int from) {
    int at = from;
    while (at < text.length() && "\"'([\u2018\u201C\u00BF\u00A1".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    return at;
  }

  private boolean followsAbbreviation(int stop, int next) {
    int start = stop;
    while (stop - start < Abbreviations.MAX_WORD_CHARS && isLetter(start - 1)) {
      start--;
    }
    if (stop - start > 1 && start > 0 && Character.isDigit(text.charAt(start - 1))) {
      return false;
    }
    int end = next;
    while (end - next < Abbreviations.MAX_WORD_CHARS && isLetter(end)) {
      end++;
    }
    boolean hasInitials = end == next + 1 && isLetter(end + 1) && isStop(end + 2);
    return Abbreviations.isOne(
        text.substring(start, stop), text.substring(next, end), isStop(end) && !hasInitials);
  }

  private boolean isLetter(int at) {
    return at >= 0 && at < text.length() && Character.isLetter(text.charAt(at));
  }

  private boolean isStop(int at) {
    return at < text.length() && text.charAt(at) == '.';
  }

  private boolean isSpace(int at) {
    return Character.isWhitespace(text.charAt(at)) || Character.isSpaceChar(text.charAt(at));
  }
}
