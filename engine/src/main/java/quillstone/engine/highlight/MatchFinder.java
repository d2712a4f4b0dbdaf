package quillstone.engine.highlight;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import quillstone.engine.highlight.SoughtTerms.Prefix;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/**
 * Finds the matches in one text. No term spans a space, so each <em>stretch</em> between spaces can
 * be analyzed alone. Plain string search finds those in which a word starts like a wanted one, and
 * only they are analyzed, with as many after them as a phrase may reach.
 */
final class MatchFinder {
  /** Stands between two values of a field. */
  static final char BETWEEN_VALUES = '\0';

  /** With more, searching the text for each would cost as much as analyzing it. */
  private static final int MAX_PREFIXES = 64;

  private static final int STRETCHES_PER_POLL = 4096;

  private final String text;
  private final Mapping.Field field;
  private final Matches matches;

  /** Empty if every stretch must be analyzed. */
  private final List<Prefix> prefixes;

  private final String folded;

  /** Where each prefix was last found. */
  private final int[] found;

  private int nextPosition;

  private MatchFinder(SoughtTerms sought, String text, int enough) {
    this.text = text;
    field = sought.field();
    matches = new Matches(sought, enough);
    boolean skims =
        field.type() == Mapping.Type.TEXT
            && sought.prefixes().size() <= MAX_PREFIXES
            && sought.prefixes().stream().noneMatch(prefix -> prefix.text().isEmpty());
    prefixes =
        skims
            ? sought.prefixes().stream()
                .map(prefix -> new Prefix(fold(prefix.text()), prefix.clause()))
                .toList()
            : List.of();
    folded = skims ? fold(text) : "";
    found = new int[prefixes.size()];
    Arrays.fill(found, -1);
  }

  /**
   * Searches the text.
   *
   * @param enough a clause that has matched so often need not be looked for any more
   * @param poll is called now and then, and throws to stop the work
   */
  static Matches find(SoughtTerms sought, String text, int enough, Runnable poll) {
    var finder = new MatchFinder(sought, text, enough);
    for (int at = finder.skip(0), done = 1; at < text.length(); done++) {
      at = finder.skip(finder.analyzeStretch(at));
      if (done % STRETCHES_PER_POLL == 0) {
        poll.run();
      }
    }
    return finder.matches;
  }

  static boolean endsStretch(char each) {
    return each == ' ' || each == '\n' || each == BETWEEN_VALUES;
  }

  /** The start of the next stretch that must be analyzed. */
  private int skip(int from) {
    if (prefixes.isEmpty() || matches.awaits(nextPosition)) {
      return from;
    }
    int nearest = text.length();
    for (int i = 0; i < found.length; i++) {
      if (!matches.hasEnough(prefixes.get(i).clause())) {
        found[i] = found[i] < from ? nextWordWith(prefixes.get(i).text(), from) : found[i];
        nearest = Math.min(nearest, found[i]);
      }
    }
    while (from < nearest && nearest < text.length() && !endsStretch(text.charAt(nearest - 1))) {
      nearest--;
    }
    return nearest;
  }

  private int nextWordWith(String prefix, int from) {
    int at = folded.indexOf(prefix, from);
    while (at > 0 && isPlain(text.charAt(at - 1)) && isPlain(text.charAt(at))) {
      at = folded.indexOf(prefix, at + 1);
    }
    return at < 0 ? text.length() : at;
  }

  /** Returns the start of the next stretch. */
  private int analyzeStretch(int start) {
    int end = start;
    if (field.type() == Mapping.Type.KEYWORD) {
      end = text.indexOf(BETWEEN_VALUES, start);
      end = end < 0 ? text.length() : end;
      matches.add(text.substring(start, end), start, end, nextPosition++);
    } else {
      while (end < text.length() && !endsStretch(text.charAt(end))) {
        end++;
      }
      if (field.analysis() != Mapping.Analysis.STANDARD || !addIfOnePlainWord(start, end)) {
        analyzeWithLucene(start, end);
      }
    }
    if (end < text.length() && text.charAt(end) == BETWEEN_VALUES) {
      nextPosition += Analyzers.POSITION_GAP;
    }
    return end + 1;
  }

  private boolean addIfOnePlainWord(int from, int to) {
    int start = afterPunctuation(from, to);
    int end = start;
    while (end < to && isPlain(text.charAt(end))) {
      end++;
    }
    if (afterPunctuation(end, to) < to || end - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
      return false;
    }
    if (start < end) {
      matches.add(text.substring(start, end).toLowerCase(Locale.ROOT), start, end, nextPosition++);
    }
    return true;
  }

  private int afterPunctuation(int from, int to) {
    int at = from;
    while (at < to
        && text.charAt(at) < 0x80
        && text.charAt(at) != '_'
        && !isPlain(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private void analyzeWithLucene(int start, int end) {
    try (TokenStream stream =
        Analyzers.of(field.analysis()).tokenStream("", text.substring(start, end))) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        nextPosition += step.getPositionIncrement();
        matches.add(
            term.toString(),
            start + offsets.startOffset(),
            start + offsets.endOffset(),
            nextPosition - 1);
      }
      stream.end();
      nextPosition += step.getPositionIncrement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isPlain(char each) {
    return (char) ((each | 0x20) - 'a') < 26 || (char) (each - '0') < 10;
  }

  /** In lower case, a byte for each char. Characters beyond ASCII may share a byte. */
  private static String fold(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      char each = text.charAt(i);
      if (each >= 0x80) {
        each = Character.isSurrogate(each) ? 0x80 : Character.toLowerCase(each);
      }
      // The bit that tells upper from lower case is set in all of ASCII, which is quicker.
      bytes[i] = (byte) (each < 0x80 ? each | 0x20 : each | 0x80);
    }
    return new String(bytes, ISO_8859_1);
  }
}
