package quillstone.search.highlight;

import static quillstone.search.highlight.FieldText.BETWEEN_VALUES;

import java.util.List;
import java.util.stream.IntStream;
import quillstone.index.segment.Bisection;
import quillstone.model.search.Fetch.Highlight;
import quillstone.search.highlight.Matches.Word;

/**
 * Cuts a snippet around some matches: whole sentences while they fit, and otherwise whole words,
 * since a sentence of a filing can run to pages. It reads no further than the snippet can reach.
 */
final class SnippetCutter {
  /** A part of the text. */
  record Span(int start, int end) {}

  private static final int NONE = -1;

  /** Text with no space this near is cut between any two characters. */
  private static final int MAX_WORD_CHARS = 24;

  private static final String CLOSERS = "\"')]\u2019\u201D";

  private final FieldText text;
  private final int maxChars;
  private final boolean oneSentence;

  /** A length of 0 asks for one sentence. */
  SnippetCutter(FieldText text, int wantedChars) {
    this.text = text;
    oneSentence = wantedChars == 0;
    maxChars = oneSentence ? Highlight.MAX_FRAGMENT_CHARS : wantedChars;
  }

  /** Whether one snippet would show a match that ends here and a later one. */
  boolean joins(int end, int laterStart) {
    return laterStart - end <= maxChars && firstSentenceEnd(end, laterStart) == NONE;
  }

  /**
   * For each word, whether it is in one match with the word before, so that no cut may part them. A
   * phrase with slop holds together only as far as a snippet reaches, and none spans two values.
   */
  boolean[] ties(List<Word> words) {
    boolean[] tied = new boolean[words.size()];
    for (int i = 0, start = 0, end = 0; i < tied.length; i++) {
      Word word = words.get(i);
      tied[i] = word.start < end && isOneValue(words.get(i - 1).end, word.start);
      if (!tied[i]) {
        start = word.start;
        end = 0;
      }
      end = Math.max(end, word.exactEnd);
      end = word.looseEnd - start <= maxChars ? Math.max(end, word.looseEnd) : end;
    }
    return tied;
  }

  /** The span, widened until it has each match whole or not at all. */
  static Span widened(Span span, List<Word> words, boolean[] tied) {
    int first = Bisection.first(0, words.size(), i -> words.get(i).end > span.start);
    int end = Bisection.first(first, words.size(), i -> words.get(i).start >= span.end);
    if (first == end) {
      return span;
    }
    while (tied[first]) {
      first--;
    }
    while (end < tied.length && tied[end]) {
      end++;
    }
    return new Span(
        Math.min(span.start, words.get(first).start), Math.max(span.end, words.get(end - 1).end));
  }

  int maxChars() {
    return maxChars;
  }

  /** The snippet that holds the matches, and stays within the room. */
  Span around(Span matches, Span room) {
    int start = sentenceStart(matches.start, Math.max(room.start, matches.end - maxChars), room);
    if (start == NONE) {
      int spare = Math.max(0, maxChars - (matches.end - matches.start));
      start = wordEdge(matches.start - spare / 2, matches.start);
    }
    int limit = Math.clamp((long) start + maxChars, matches.end, room.end);
    int end = firstSentenceEnd(matches.end, limit);
    if (end == NONE) {
      return new Span(start, wordEdge(limit, room.end));
    }
    for (int next = end; next != NONE && !oneSentence; next = firstSentenceEnd(end, limit)) {
      end = next;
      if (end == limit || text.isBetweenValues(end)) {
        break;
      }
    }
    return new Span(start, end);
  }

  /** The value of the field that holds this place. */
  Span valueAround(int offset) {
    return new Span(text.valueStart(offset), text.valueEnd(offset));
  }

  private boolean isOneValue(int from, int to) {
    return IntStream.range(from, to).noneMatch(text::isBetweenValues);
  }

  private int sentenceStart(int before, int earliest, Span room) {
    for (int at = text.previousStop(earliest, before);
        at >= 0;
        at = text.previousStop(earliest, at)) {
      int end = sentenceEndAt(at);
      if (end != NONE) {
        return text.isBetweenValues(at) ? at + 1 : Math.min(end, before);
      }
    }
    return earliest == room.start ? earliest : NONE;
  }

  private int firstSentenceEnd(int from, int limit) {
    for (int at = text.nextStop(from, limit); at < limit; at = text.nextStop(at + 1, limit)) {
      int end = sentenceEndAt(at);
      if (end != NONE) {
        return Math.min(end, limit);
      }
    }
    return limit == text.length() ? limit : NONE;
  }

  /** Where the sentence ends that this character closes, if it closes one. */
  private int sentenceEndAt(int at) {
    return switch (text.charAt(at)) {
      case BETWEEN_VALUES -> text.isBetweenValues(at) ? at : NONE;
      case '\u3002', '\uFF01', '\uFF1F', '\u0964', '\u2029' -> at + 1;
      case '.' -> followsInitial(at) ? NONE : endIfNewSentenceFollows(at + 1);
      case '!', '?' -> endIfNewSentenceFollows(at + 1);
      default -> NONE;
    };
  }

  /** As in "Roe v. Wade" and "410 U.S. 113". */
  private boolean followsInitial(int at) {
    return at >= 2
        && Character.isLetter(text.charAt(at - 1))
        && (text.charAt(at - 2) == ' ' || text.charAt(at - 2) == '.');
  }

  private int endIfNewSentenceFollows(int from) {
    int end = from;
    while (end < text.length() && CLOSERS.indexOf(text.charAt(end)) >= 0) {
      end++;
    }
    int next = end;
    while (next < text.length() && Character.isWhitespace(text.charAt(next))) {
      next++;
    }
    boolean follows =
        next == text.length()
            || (next > end
                && !Character.isLowerCase(text.charAt(next))
                && !Character.isDigit(text.charAt(next)));
    return follows ? end : NONE;
  }

  /** The first place from here on that is not within a word. */
  private int wordEdge(int from, int limit) {
    for (int at = from; at < from + MAX_WORD_CHARS; at++) {
      if (at == limit || MatchFinder.endsStretch(text.bytes()[at])) {
        return at;
      }
    }
    return Character.isLowSurrogate(text.charAt(from)) ? from + 1 : from;
  }
}
