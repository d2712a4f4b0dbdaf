package quillstone.engine.analysis;

import org.apache.lucene.util.BytesRef;

/**
 * Cuts plain ASCII into the terms of Lucene's standard analyzer, several times as fast. No term
 * spans a space, so any stretch between spaces that is not plain can be left to Lucene itself.
 */
final class AsciiWords {
  /** Takes a text's terms in order. */
  interface Sink {
    /** The bytes are good only during the call. */
    void term(BytesRef text);

    /** A stretch for Lucene to analyze. */
    void rest(String text);
  }

  private static final byte LETTER = 1;
  private static final byte DIGIT = 2;
  private static final byte SPACE = 4;
  private static final byte NOT_PLAIN = 8;
  private static final byte PUNCTUATION = 16;
  private static final byte[] KINDS = kinds();

  /** Lucene cuts a longer term in pieces. It is also a mask of all bits. */
  private static final int MAX_LENGTH = 255;

  private final byte[] lowered = new byte[MAX_LENGTH + 1];
  private final BytesRef view = new BytesRef(lowered);

  void cut(String text, Sink sink) {
    if (!text.isEmpty() && Character.isHighSurrogate(text.charAt(text.length() - 1))) {
      // Lucene then drops whatever its last buffer holds, and only it knows how much that is.
      sink.rest(text);
      return;
    }
    int restStart = -1;
    for (int start = 0, end; start < text.length(); start = end + 1) {
      int kinds = 0;
      for (end = start; end < text.length(); end++) {
        char next = text.charAt(end);
        int kind = next < KINDS.length ? KINDS[next] : NOT_PLAIN;
        if (kind == SPACE) {
          break;
        }
        kinds |= kind;
        lowered[(end - start) & MAX_LENGTH] = (byte) (next | (kind & LETTER) * ('a' - 'A'));
      }
      if ((kinds & NOT_PLAIN) != 0 || end - start > MAX_LENGTH) {
        restStart = restStart < 0 ? start : restStart;
      } else if (end > start) {
        if (restStart >= 0) {
          sink.rest(text.substring(restStart, start));
          restStart = -1;
        }
        if ((kinds & PUNCTUATION) == 0) {
          emit(0, end - start, sink);
        } else {
          cutAtPunctuation(end - start, sink);
        }
      }
    }
    if (restStart >= 0) {
      sink.rest(text.substring(restStart));
    }
  }

  private void cutAtPunctuation(int length, Sink sink) {
    int start = 0;
    for (int at = 0; at <= length; at++) {
      if (at == length || (KINDS[lowered[at]] == PUNCTUATION && !joins(at, length))) {
        if (at > start) {
          emit(start, at, sink);
        }
        start = at + 1;
      }
    }
  }

  /** Unicode's word boundaries keep "u.s", "it's", "a:b", "3.14" and "1,000" whole. */
  private boolean joins(int at, int length) {
    int around = at == 0 || at == length - 1 ? 0 : KINDS[lowered[at - 1]] & KINDS[lowered[at + 1]];
    return switch (lowered[at]) {
      case '.', '\'' -> around == LETTER || around == DIGIT;
      case ':' -> around == LETTER;
      case ',', ';' -> around == DIGIT;
      default -> false;
    };
  }

  private void emit(int start, int end, Sink sink) {
    view.offset = start;
    view.length = end - start;
    sink.term(view);
  }

  private static byte[] kinds() {
    byte[] kinds = new byte[128];
    for (char each = 0; each < kinds.length; each++) {
      kinds[each] =
          Character.isLetter(each) ? LETTER : Character.isDigit(each) ? DIGIT : PUNCTUATION;
    }
    kinds[' '] = SPACE;
    kinds['\n'] = SPACE;
    kinds['_'] = NOT_PLAIN;
    return kinds;
  }
}
